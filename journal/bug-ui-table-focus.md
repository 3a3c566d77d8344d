# U10: A refresh moved the focus to another trigger name

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** Enter opened another name than the one that had been focused.
- **Cause:** Rows are patched by position, and their order changes.
- **Fix:** `TableCard.setRows` moves the focus and the page to the same row, and removes the focus if the row is gone. The table of unresolved names shares it.
- **Test:** `TestWebUIFocusFollowsTriggerName`.
- **Cost:** None.
