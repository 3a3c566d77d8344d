# D38: a rebuilt shard deleted the only S3 object of older traces

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** After a recovery from a lagging replica, all traces of one pack gave 503.

**Cause.** The recovered pack was shorter than its merged object, which the sweep therefore took for an uncommitted write.

**Fix.** The sweep deletes such an object only after it has stored and verified the committed part.

**Test.** `TestS3Damage/PackIsShorterThanItsMergedObject`.

**Cost.** A merge copies each object once more in memory; not timed.

No attempt failed.
