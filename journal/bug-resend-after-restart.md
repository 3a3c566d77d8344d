# W39: a plug-in's resend after an agent restart hides a dropped span

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `complete` with 301 of 302 spans.
- **Cause:** The sequence numbers were only in memory, so second copies raised the count of spans.
- **Fix:** The agent writes each number to `plugin-sequences` before and after it stores the request. The next agent ignores a stored request. It
  stores an interrupted one again, and reports a possible loss.
- **Test:** `TestResendAfterRestartIsIgnored` and `TestResendOfInterruptedRequestIsPossibleLoss`.
- **Cost:** A file of 64 KiB beside the buffer, and two writes for each plug-in request; not measured.
