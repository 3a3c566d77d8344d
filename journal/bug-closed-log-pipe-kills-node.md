# H90: a node dies when the reader of its log exits

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After a log shipper that read standard error had exited, the next line ended the coordinator with SIGPIPE. The manual promises 503 for audited requests. Agents died likewise.
- **Cause:** Go ends a process that writes to a broken pipe on descriptor 1 or 2, unless it handles or ignores SIGPIPE.
- **Fix:** Both node commands ignore the signal, so the write returns an error.
- **Test:** `TestNodesSurviveTheExitOfTheirLogReader`.
- **Cost:** The node runs with no log, and refuses reads and admin calls, until it is restarted. `/readyz` stays 200, because it still accepts triggers and votes.
