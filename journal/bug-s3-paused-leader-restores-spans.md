# X18: a paused leader uploaded purged spans to S3 again

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** The value of a deleted trace was in a merged object, and a further purge said that no copy remained.

**Cause.** The former leader finished a merge with bytes that it had read before the purge. The new leader trusted its memory of what it had erased.

**Fix.** A merge compares the objects' ETags before its read and before its upload. An upload that rewrites old bytes has a deadline of 20 to 84 s from the last request that showed them to be current, and each
read of its body checks the clock. The leader inspects each erased pack again after that time, and removes the old versions if it finds something. A purge inspects the bucket after the replicas have answered.

**Test.** `TestS3Damage/PurgeErasesAnUploadOfAFormerLeader` and `TestUploadOfAFormerLeaderDoesNotKeepErasedSpans`.

**Cost.** Two listings per merge, and in each purge two reads per erased range; not timed.

**Failed attempt.** The first fix only listed the keys before the upload. A pause after that listing brought the bytes back until the next purge, and an erasure under the same key went unnoticed.

**What remains.** A request that the network or a suspended virtual machine holds for longer than the deadline is erased by the next purge, change of leader or daily sweep. A conditional upload does not close
that: the successor may never create the key that the condition would test.

**Open.** No fix of that was built. The case repeats the upload in one process, after the last inspection. test/knownissues has an expected failure.
