# H271: a coordinator refuses the correct prefix after one start with a wrong one

- **Found by:** A model that tested the fixes of the store and wrote none of the code. The fix of A224 (bug-restart-with-other-bucket.md) caused it.
- **Symptom:** After one start with a wrong `--s3-prefix`, in an upgrade or with an empty disk, the correct flags opened no shard.
- **Cause:** The coordinator recorded the first location that the bucket served.
- **Fix:** It records a location only once every member reports the same one, and the bucket has an object of the oldest pack of each of its shards.
- **Test:** `TestUnprovenLocationIsNotRecorded` and `TestStoreLocationIsConfirmedOnlyByAllMembers`.
- **Cost:** No coordinator writes its record while a member is down or runs an earlier release, so A224 applies until then. Until it has one, it asks every member up to three times a second.
