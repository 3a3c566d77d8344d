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

## Second fix: reserved keys (W9, W34)

- **Fix:** The oldest 131,072 keys of the late window, divided among the shards, are reserved. The log keeps them in a storm, and the leader sends them again, in ten sections,
  after each early discard by a host. A host then reports the unstored spans or the overwrite that it has had meanwhile. `watched_until` promises the whole window only if
  the trace's key is reserved, and otherwise the export wait plus 4 s, which a host keeps at any rate. A read no longer replaces it with `finished_at`, so
  `TestTraceIsNotWatchedOnceAHostHasDiscardedItsKey` is gone. It gives the latest value of any revision (`TestLaterRevisionDoesNotShortenTheWatch`).
- **Test:** `TestLateSpanIsStoredAfterItsHostHasDiscardedTheKey` and `TestLateSpanThatIsOverwrittenBeforeTheRenewalIsListed` fail without the renewal. Also
  `TestOnlyReservedKeysArePromisedTheLateWindowAndRenewed`, `TestLogKeepsTheReservedKeysInAStorm`, `TestRenewalReportsOnlyUnstoredTraces`.
- **Cost:** Above about 218 triggers/s for 10 minutes, and for 10 minutes after a storm, `watched_until` is 10 s after the trigger, although hosts watch as long as before.
  In a storm each host gets up to 655 KB of keys again per turnover of its set. No message or stored format changes. An older agent also reports its stored traces
  at a renewal, and the leader releases them. Speed was not measured.
- **Rejected:** A reserved set on each host needs a new buffer layout and a field in the feed.

## Third fix: the end of the window

- **Symptom:** A discard in the last 10 s of a key's window started no renewal, because a late report of a punctual discard looked the same.
- **Fix:** Hosts watch a key for 10 minutes and 40 s, and keys are reserved for 10 minutes and 30 s. Every discard within the promised window is thus early by at least 30 s,
  in which a leader can hear of it and renew the key, also after an election.
- **Test:** `TestLateSpanIsStoredAfterADiscardAtTheEndOfTheWindow` fails without it. It uses the simulated cluster of `traversal`.
- **Cost:** The whole window is promised up to 208 triggers/s instead of 218. The punctual discards of an older agent cause a renewal, at most once in 10 minutes. Speed was not measured.
