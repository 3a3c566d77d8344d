# H281: a purge fills disks that are below `--min-free-disk`

- **Found by:** A model that tested the fixes of the store and wrote none of the code.
- **Symptom:** With `--min-free-disk=80MB` and 44 MB free, a purge filled the disks to 0 MB, and a Raft checkpoint failed with ENOSPC.
- **Cause:** The fix of X222 admitted a rewrite on any disk above the log reserve. It ignored the size of the fragments and the rewrites of other shards.
- **Fix:** Before a coordinator writes a whole fragment file, it measures its disk, and refuses if that file and the concurrent ones would leave less than the log reserve. A leader uses a low disk only if its coordinator reports this check, which earlier releases do not.
- **Tests:** `TestPurgeKeepsTheLogReserve`, `TestFileReservationCountsConcurrentWrites`. The simulated disk of `TestPurgeUsesTheSpaceBelowMinFreeDisk` is ten times larger, because its rewrite used the log reserve.
- **Cost:** One `statfs` for each fragment that a purge, repair or move writes. A purge fails with `only N of M coordinators can take fragments` until all its rewrites fit above the log reserve. With the flag above, 75 MB free and 270 MB of traces on six coordinators, it failed in four tries, where it had succeeded with 17 MB left. With 90 MB of traces it succeeded.
