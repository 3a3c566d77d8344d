# W9: `watched_until` stayed minutes ahead after a storm

- **Found by:** Three models that tested the agent, statuses and histories, and wrote none of the code.
- **Symptom:** Late spans were ignored over 400 s before `watched_until`.
- **Cause:** The time was fixed at the write, and hosts or the feed's log discarded the key earlier.
- **Fix:** The shard commits the time up to which keys were discarded early. A read of a trace that was triggered before it gives `finished_at` as `watched_until`.
- **Test:** `TestRecordKeepsTheEarlyEndOfAWatchAcrossTerms`, `TestTraceIsNotWatchedOnceAHostHasDiscardedItsKey`.
- **Cost:** An optional field in the coverage record, which each lookup decodes. Not measured.

A value that was read before the storm can still be too late, and the record follows the hosts by a second or two. Keeping every key for 10 minutes needs unbounded memory, or a saturated filter that lists every new trace of the fleet.

Two further designs were rejected on paper. Keeping the generations from before the storm in a slot of their own still loses the storm's first keys, which also get 10 minutes. Replaying
the discarded keys at the end of their window needs millions of keys that the log has dropped, and makes hosts report their stored traces again during the overload.
