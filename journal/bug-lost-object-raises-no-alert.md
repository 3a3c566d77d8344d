# A220: a lost S3 object leaves the cluster `healthy`

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After an object was deleted from the bucket, reads got 503 for good. `missing_bytes` was zero, the status had no problem and no alert fired.
- **Cause:** The back end looked for absent or corrupt objects only during a forced recovery.
- **Fix:** A read that finds no valid bytes makes its replica list the pack and verify that object. It tells the other replicas, which do the same. Each counts the result in `missing_bytes` and in the status, and
  repeats the inspection every minute until the object is restored, given up or expired. Readiness does not depend on it.
- **Test:** `TestEveryReplicaReportsADamagedObjectThatOneHasRead`.
- **Cost:** For each damaged pack, two listings and two reads of its corrupt objects per replica and minute. An earlier release ignores the new request between replicas.
- **Limit:** Damage that no read has met since the replicas started is not reported. The scrub of a bucket is the service's.
