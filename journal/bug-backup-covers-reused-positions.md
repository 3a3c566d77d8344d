# W50: a backup from before a forced recovery clears a later loss

- **Found by:** A model that tested the operator's tools and wrote none of the code, by reading. A test of the store confirmed it.
- **Symptom:** A trace that had lost a segment after the recovery was `complete` without those spans once the old backup was restored.
- **Cause:** The restore claimed the log up to the end of the backup. A rebuilt shard reuses the positions of the commits that it discarded.
- **Fix:** The command compares the backup's packs with the cluster's, and claims only their common prefix.
- **Test:** `TestBackupFromBeforeARecoveryDoesNotCoverALaterLoss`.
- **Cost:** One more request for each restore, which needs every shard to answer. The command of an earlier release still claims the whole backup.
