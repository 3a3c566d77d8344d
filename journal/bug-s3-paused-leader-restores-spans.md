# X18: a paused leader uploaded purged spans to S3 again

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** The value of a deleted trace was in a merged object, and a further purge said that no copy remained.

**Cause.** The former leader finished a merge with bytes that it had read before the purge. The new leader trusted its memory of what it had erased.

**Fix.** A merge compares the objects' ETags before its read and before its upload. An upload that rewrites old bytes has a deadline of 20 to 84 s from the last request that showed them to be current, and each
read of its body checks the clock. The leader inspects each erased pack again after that time, and removes the old versions if it finds something. A purge inspects the bucket after the replicas have answered.

**Test.** `TestS3Damage/PurgeErasesAnUploadOfAFormerLeader` and `TestUploadOfAFormerLeaderDoesNotKeepErasedSpans`.

**Cost.** Two listings per merge, and in each purge two reads per erased range; not timed.

**Failed attempt.** The first fix only listed the keys before the upload. A pause after that listing brought the bytes back until the next purge, and an erasure under the same key went unnoticed.

**Delayed uploads.** A request that the network or a suspended virtual machine held beyond its deadline stayed in the bucket until the daily sweep. The leader now repeats the inspection at doubling intervals
for over 30 minutes, so such an upload lasts about as long as it was delayed. A service that checks the 15 minutes of a signature accepts no later one. That costs up to 8 inspections of an erased pack instead of one, after
each erasure and change of leader. The same test covers it.

**What remains.** The spans are in the bucket from the arrival of such an upload until the next inspection. Only the service could refuse it:

| Way | Why not |
|---|---|
| A conditional upload | The successor may never create the key that the condition would test. |
| A presigned URL that expires at the deadline | A coordinator whose clock is 10 s behind the service's could not write at all. |
| Multipart uploads, which the successor aborts | It needs further permissions in every bucket policy, and three requests for each segment. |

**Failed attempt: conditional uploads.** Each new object was uploaded with `If-None-Match: *` and each erasure with `If-Match`, against SeaweedFS. The service refused the former leader's upload while the erased object existed.
Once the purge had deleted the object, as it does when nothing in it remains, the same upload succeeded and the spans were back. The retry of a write that the service had already stored failed its precondition too.
It was not landed: it leaves the bug for deleted objects, and every segment write would need a service that implements the condition, and a read after a refusal.

**Open.** test/knownissues has an expected failure.
