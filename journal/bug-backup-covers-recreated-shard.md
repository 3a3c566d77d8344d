# D91: after a `recreated` shard, the earlier backup clears a later loss

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** A trace with a lost segment was `complete` with 1 of 2 spans after a restore.
- **Cause:** The restore claimed the log up to the first pack of the backup that the shard lacked. A recreated log starts at 0, so that covered the new log's first segments.
- **Fix:** Only a pack that the shard has, at the same position, extends the claim.
- **Test:** `TestBackupOfAnEarlierLogCoversNoLossOfARecreatedShard`.
- **Cost:** None.
