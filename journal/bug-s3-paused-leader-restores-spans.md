# X18: a paused leader uploaded purged spans to S3 again

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** The value of a deleted trace was in a merged object, and a further purge said that no copy remained.

**Cause.** The former leader finished a merge with bytes that it had read before the purge. The new leader trusted its memory of what it had erased.

**Fix.** A merge lists the objects again just before its upload, and stops if they changed. Every purge inspects all erased pages in the bucket again. A pause between that listing and the upload
can still bring the bytes back, until the next purge, change of leader or daily sweep.

**Test.** `TestS3Damage/PurgeErasesAnUploadOfAFormerLeader`.

**Cost.** One listing per merge, and in each purge one read per erased range; not timed.

**Rejected.** A conditional upload was not tried: it would add a requirement on the service.
