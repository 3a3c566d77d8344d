# A125: a false match of a stored trace's fingerprint makes a whole trace `incomplete`

- **Found by:** A model that timed the fixes.
- **Symptom:** In the `production.yaml` command of [performance](../docs/performance.md#cost-of-correctness), one whole trace of 755,847 lists `history_expired`, with `confirmed: false`. That occurred in six of six runs.
- **Cause:** The [fix of D19](bug-expired-trace-after-overwrite.md) looks up each new pin among the fingerprints of stored traces. After a false match the leader finds no revision, and takes the trace for an expired one. With that lookup disabled, all traces were `complete` in three of three runs.
- **Test:** test/knownissues runs that command as an expected failure.
- **Attempt (4fbdbc75, undone):** A stored trace left two entries under independent hashes, and the lookup required both. False matches fell from 9 in 2 million lookups to none.
  But the share of stored traces in the set was full after about 9,400 traces in place of 18,750 with an 8 MB buffer, and later ones got no entry. A model that tested the fix then got a partial
  `complete` trace ([D19](bug-expired-trace-after-overwrite.md)) in 3 of 3 runs, in which the earlier code listed the loss. Storms still had 0 to 5 whole traces with `history_expired`, probably through [A49](bug-shared-feed-key.md).

**Open.** Without the lookup, a partial trace can be `complete`, which is worse. A longer fingerprint takes memory from the set, or history from the ring.
