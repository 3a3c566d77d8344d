# W60: a leader's wall clock narrows a stored period

- **Found by:** A model that read the fix of W57 and wrote none of the code. It was reproduced in the simulation only.
- **Symptom:** A trace became `complete` although a returned host had lost input in its period.
- **Cause:** With wall clocks over 5 s apart, a new leader took an `incomplete` trace for one from another cluster, and moved its period by that error.
- **Fix:** The converted period also includes the stored one.
- **Test:** `TestWallClockErrorDoesNotNarrowThePeriod`.
- **Cost:** An `incomplete` trace that is restored into a cluster with a later shard time has a longer period, so it may list more hosts.
