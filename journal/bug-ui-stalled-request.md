# U1: One unanswered request froze a page without a notice

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** The cluster page showed `healthy` for 75 s after nodes were killed.
- **Cause:** `fetchJSON` had no timeout, and the liveness probe succeeded on another connection.
- **Fix:** A request that receives nothing for 10 s (status, unresolved) or 60 s (others) is aborted, and the next refresh repeats it. A refresh that is pending for 15 s raises the notice.
- **Test:** `TestWebUIRetriesStalledStatusRequest`, `TestWebUIReportsOverdueRefresh`.
- **Cost:** The page cannot load a response whose first byte takes over 60 s. A total timeout was rejected, because a large trace may stream for minutes.
