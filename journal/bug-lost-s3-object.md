# H9: one lost S3 object blocked all reads, and forced recovery falsely succeeded

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** After a restart, all reads of the shard hung while the cluster was `healthy`. `--accept-data-loss` changed nothing.

**Cause.** The S3 back end never reported a loss, so the index could not pass the segment.

**Fix.** `FindLosses` compares a listing with the catalog, and verifies the packs with a gap or a failed checksum. Until the operator gives the segment up, a stalled index gives 503 and
makes the node unready, as with the replicated back end.

**Test.** `TestS3Damage/LossIsAccepted`, for a deleted, a corrupt and a truncated object.

**Cost.** A forced recovery lists all objects of each shard; not timed.

**Failed attempt,** found by a model that tested the fix and wrote none of it. A corrupt object that was given up kept the spans of a purged trace. A purge now removes lost segments whose traces are unknown (`TestS3Damage/PurgeOfSegmentWithALostHeader`).
