# A125: a false match of a stored trace's fingerprint makes a whole trace `incomplete`

- **Found by:** A model that timed the fixes.
- **Symptom:** In the `production.yaml` command of [performance](../docs/performance.md#cost-of-correctness), one whole trace of 755,847 lists `history_expired`, with `confirmed: false`. That occurred in six of six runs.
- **Cause:** The [fix of D19](bug-expired-trace-after-overwrite.md) looks up each new pin among the fingerprints of stored traces. After a false match the leader finds no revision, and takes the trace for an expired one. With that lookup disabled, all traces were `complete` in three of three runs.
- **Fix:** A stored trace leaves two entries, under independent hashes of its ID, and the lookup requires both. By calculation, a new trace matches a full set with a probability of 4e-12, down from 2e-6.
- **Test:** `TestNewTraceDoesNotMatchAsStoredInAFullSet` has 9 false matches in 2 million lookups without the second entry, and none with it. `TestTraceWithTheFeedKeyOfAStoredOneDoesNotMatchAsStored` covers equal feed keys.
- **Cost:** A second insertion for each evicted stored summary, and a second lookup only after a match; not measured. The [share of stored traces](bug-stored-traces-shorten-history.md) in the set is unchanged, so that share
  holds half as many. A host on which nearly every trace is stored remembers them for half as long, after which [D19](bug-expired-trace-after-overwrite.md) applies.
- **Rejected:** Without the lookup, a partial trace can be `complete`. A second key derived from the feed key would still match each trace with the same 40 bits, which is up to one in two million.
- **Remains:** The opposite match, of a key in the feed with any entry, is [A49](bug-shared-feed-key.md). It has the same symptom. Stored traces now fill their share of the set twice as fast, which raises that rate until the share is full.
