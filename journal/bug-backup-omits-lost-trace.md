# A260: a backup omits a trace that has lost all its revisions

- **Found by:** A model that tested the operator's tools and wrote none of the code, as a lead. The test below confirms it on the store; it was not repeated on the real programs.
- **Symptom:** After `force-recovery --accept-data-loss`, a trace with no revision left is `incomplete` with `storage_lost`. After a backup and a restore into another cluster it is 404. No span is lost, only the report of the loss.
- **Cause:** A read builds that answer from the catalog's record of the loss, or from the index. A backup copies stored revisions, and skips lost segments. It promises no more, but a read and a backup should agree on a known loss.
- **Failed attempt:** The backup wrote the revision that a read builds, for each such trace that the index lists. The restored trace was then `incomplete` with `storage_lost`. But a cluster that also restored an intact copy from
  another backup, before or afterwards, had all spans and stayed `incomplete`, where it had been `complete`. It was not landed: that revision has the number 0 and no record of what it lacks, so a merge would need a rule of its own for it.
- **Fix:** The backup writes that revision as an ordinary first one, a placeholder. The catalog's record of a loss now lists trace IDs beside fingerprints, because an index that was rebuilt after the loss has no rows for them.
  A merge drops the placeholder in favor of any real history, and marks that with a possible loss. The source cluster ignores its own placeholders, so an intact backup still makes the trace `complete` there.
- **Trade-off:** Another cluster that gets both backups has all spans and says `incomplete`, unconfirmed. It cannot know that the older backup has every lost revision, and it already treats a trace that lost only some revisions in this way.
  Counting the lost pages proves nothing, because one page can hold many revisions.
- **Limit:** A loss of over 16,384 traces, or one that an earlier release recorded, is listed only by the indexes that predate it.
- **Test:** `TestBackupKeepsATraceThatHasLostAllRevisions`, `TestIntactBackupReplacesThePlaceholderOfALostTrace`, and the model of `TestRandomHistoriesKeepEverySpanLossAndTerm`, in which a backup now carries every loss.
