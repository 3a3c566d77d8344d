# D101: the hourly purge left the first copy of a deleted trace in a blob

- **Found by:** A model that tested the operator's tools and wrote none of the code, by reading.
- **Symptom:** Shown only by the test. A later trigger copied a trace, its first pack expired, and it was deleted. After the scheduled purge its first spans were still in the fragments, until their blob expired.
- **Cause:** A blob can outlive the first of its packs, and then no page locates those spans. Only a requested purge erased such stripes.
- **Fix:** The scheduled purge erases them too, and is repeated if that fails.
- **Test:** `TestScheduledPurgeErasesTheExpiredOriginalOfADeletedCopy`, which fails without the fix.
- **Cost:** A scheduled purge can rewrite the two oldest blobs of its shard. Not measured.
