# W57: a restored trace forgets its unreachable host

A model that tested the operator's tools and wrote none of the code found it.

- **Symptom:** A restored trace that listed an unreachable host became `complete` without that host's span at its next trigger.
- **Cause:** Its period was in the shard time of the old cluster. The host covered that false period, so its empty answer cleared the entry.
- **Fix:** If a revision that is not `complete` has a period that contradicts its wall times by over 5 s, the period is rebuilt from the wall times of its first trigger and of the revision.
- **Test:** `TestUnreachableHostOfARestoredTraceMustCoverTheTruePeriod`.
- **Cost:** Such a period starts earlier, by up to its length. Not measured.
- **Remains:** A leader skips the check until a host has corrected its clock, in the first moments of its term.

**Open.** No fix of that was attempted. The case uses the simulated cluster of `traversal`, where the trace becomes `complete`. test/knownissues has an expected failure.
