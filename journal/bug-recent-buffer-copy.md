# W25: a rollback to a recent copy passed as intact

- **Found by:** It was a known limit. A model that tested the agent reproduced it.
- **Symptom:** A copy that was written back within 250 ms gave no `buffer_lost`.
- **Cause:** Only the change time showed a rollback, with that tolerance.
- **Fix:** The mapped file `last-use` repeats the time of last use.
- **Test:** `TestRollbackToARecentCopyStartsNewIncarnation`.
- **Cost:** One page, and one store for each acquisition of the buffer. Not measured.

A rollback of both files is shown by the change time of `last-use`, which needs no tolerance (`TestRollbackOfBothFilesToARecentCopyStartsNewIncarnation`). Its resolution is
the kernel's tick, so the copy, the agent's exit and the restore would all have to fit in a few milliseconds. A mapped file on disk was rejected, because a store to it may wait for the disk.
