# H22: a live majority waits for a silent replica

- **Found by:** The project's own fault runs.
- **Symptom:** Triggers get 503 until it returns, or until a forced recovery.
- **Cause:** Without its peers, a replica cannot prove that its disk was not rolled back (replica-rejoin.md).
- **Fix:** None. No new attempt was made.
- **Test:** An expected failure in test/knownissues.
