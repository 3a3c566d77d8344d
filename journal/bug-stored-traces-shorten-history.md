# A119: a storm of stored traces makes whole traces `history_expired`

Two models that tested the fix of [D19](bug-expired-trace-after-overwrite.md) on the real programs, and wrote none of the code, found it.

- **Symptom:** After 300,000 stored traces on an 8 MB agent, a late span made an earlier, whole trace list that host.
- **Cause:** The fingerprints of stored traces displaced the history that proves a host lost nothing.
- **Fix:** A stored trace gets no fingerprint while an eighth of the set is younger than 20 minutes, which is the late window before and after a trigger. Stored traces thus take at most about that eighth of the history that matters.
- **Test:** `TestStormOfStoredTracesKeepsTheHistory`.
- **Cost:** D19 returns for the traces that are skipped. If that rate lasts, the set forgets a fingerprint within 160 minutes anyway. One comparison for each evicted stored summary; not measured.
