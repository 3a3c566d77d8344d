# U6: Every full buffer outranked high pin pressure

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** With 27 of 60 buffers full, a host at 82% pin pressure was on page 2.
- **Cause:** The median history included `MAX_VALUE` for each buffer that was not full, so every full one had the risk 1.
- **Fix:** The median covers full buffers. That alone would hide a single full buffer, so its shortfall against all hosts counts half.
- **Test:** `TestWebUISortsHostsWhenFewBuffersAreFull`.
- **Cost:** None.
