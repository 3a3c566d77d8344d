# U2: The view of the slowest spans opened at the selection

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** With a short span selected, the view opened at row 4,303.
- **Cause:** `#applyFilter` always revealed the selection.
- **Fix:** It does so only in the tree views.
- **Test:** `TestWebUISlowestViewStartsAtSlowestSpan`.
- **Cost:** None.
