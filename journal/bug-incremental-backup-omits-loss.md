# W38: an incremental backup omits `storage_lost`

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** A restored trace was `complete` with one of two spans.

**Cause.** The backup reused the file of the first revision, which was written before the pack with the second was lost.

**Fix.** A pack's version includes the lost bytes of later packs, so the backup copies it again. A backup also lists a shard again after a pack has expired during the copy, because
a trigger may have moved one of its traces to a newer pack.

**Test.** `TestUpdatedBackupRecordsLossOfLaterRevision`, which fails without the fix, and `TestBackupFollowsTraceThatOutlivesItsPack`.

**Cost.** The first backup after a loss copies all earlier packs of that shard.
