# U8: An empty search by operation did not name its limit

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** A search for an inner span's name said only that no stored trace matches.
- **Cause:** Only entry spans are indexed, which the page did not say.
- **Fix:** The empty result says so, and how to find another span.
- **Test:** `TestWebUIExplainsEmptyOperationSearch`.
- **Cost:** None.
