# U9: Pages stopped updating without a notice

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** A trace past `watched_until`, and a search with the pointer on a result, became stale silently.
- **Cause:** The trace page took the end of the watch for the end of all changes. The search discarded its update.
- **Fix:** The trace page keeps polling, every 10 s. The search says that it is paused.
- **Test:** `TestWebUIRefreshesTraceAfterWatchEnds`, `TestWebUIReportsPausedSearchUpdates` (with the keyboard focus).
- **Cost:** A visible tab reads its trace without spans every 10 s, for as long as it is open. Not measured.
