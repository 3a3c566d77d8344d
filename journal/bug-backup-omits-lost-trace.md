# A260: a backup omits a trace that has lost all its revisions

- **Found by:** A model that tested the operator's tools and wrote none of the code, as a lead. The test below confirms it on the store; it was not repeated on the real programs.
- **Symptom:** After `force-recovery --accept-data-loss`, a trace with no revision left is `incomplete` with `storage_lost`. After a backup and a restore into another cluster it is 404. No span is lost, only the report of the loss.
- **Cause:** A read builds that answer from the catalog's record of the loss, or from the index. A backup copies stored revisions, and skips lost segments. It promises no more, but a read and a backup should agree on a known loss.
- **Failed attempt:** The backup wrote the revision that a read builds, for each such trace that the index lists. The restored trace was then `incomplete` with `storage_lost`. But a cluster that also restored an intact copy from
  another backup, before or afterwards, had all spans and stayed `incomplete`, where it had been `complete`. It was not landed: that revision has the number 0 and no record of what it lacks, so a merge would need a rule of its own for it.
- **Test:** `TestBackupKeepsATraceThatHasLostAllRevisions`.

**Open.** test/knownissues has an expected failure.
