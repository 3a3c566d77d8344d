# A119: a storm of stored traces makes whole traces `history_expired`

Two models that tested the fix of [D19](bug-expired-trace-after-overwrite.md) on the real programs, and wrote none of the code, found it.

- **Symptom:** After 300,000 stored traces on an 8 MB agent, a late span made an earlier, whole trace list that host.
- **Cause:** The fingerprints of stored traces displaced the history that proves a host lost nothing.
- **Fix:** A stored trace gets no fingerprint while an eighth of the set is younger than 20 minutes, which is the late window before and after a trigger. Stored traces thus take at most about that eighth of the history that matters.
- **Test:** `TestStormOfStoredTracesKeepsTheHistory`.
- **Cost:** D19 returns for the traces that are skipped. If that rate lasts, the set forgets a fingerprint within 160 minutes anyway. One comparison for each evicted stored summary; not measured.

## Measurements

Four Go library hosts had 35 s of triggers and up to 200 late spans/s. Every trace had a message. Builds ran side by side, on separate cores of a dedicated machine.

| Load | Measure | `f58f6dd` | `b44d44c` | That without `53c71ae` | `df580fa`, with this fix |
|---|---|---|---|---|---|
| 15,000/s, 8 MB, with and without takeovers | Whole but `incomplete` | 0 in nine runs | 2,488 to 3,133 in five | 0 in five | 0 in four |
| 15,000/s, 256 MB, takeovers | Not `complete` | 0 in one | 0 in one | 0 in one | |
| 22,000/s and 30,000/s on 2 cores, 8 MB, takeovers | Accepted, with a listed loss | 1,828 to 7,650 in four | | | 283 to 3,182 in four |
| 30,000/s on 2 cores, 256 MB, takeovers | Not `complete` | 0 in two | | | 0 in two |
| | Accepted, thousands | 804; 844 | | | 643; 638 |

No loss was unlisted. The losses in overload [precede both commits](overload-short-history.md). The cause of the lower capacity was not isolated.
