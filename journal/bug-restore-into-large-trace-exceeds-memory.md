# H38: a restore that merges into a large stored trace has no memory bound

- **Found by:** The model that bounded the size of a restore request, by reading.
- **Symptom:** A merge read and rewrote the whole stored trace, however small the request was. Its peak was not measured.
- **Cause:** Only the request was compared with `--memory-limit`.
- **Fix:** The stored trace has the same bound, a fifth of the limit. The cluster merges the other traces of the request, and answers 413 with the IDs of the rest. The command continues, and fails at its end.
- **Test:** `TestRestoreRefusesOnlyTheMergeIntoAStoredTraceAboveTheMemoryBound`, which fails without the fix.
- **Cost:** Such a merge needs a higher limit. The command's counts omit the traces of a request that got 413. One optional field in the response to a forwarded import.
