# A125: a false match of a stored trace's fingerprint makes a whole trace `incomplete`

- **Found by:** A model that timed the fixes.
- **Symptom:** In the `production.yaml` command of [performance](../docs/performance.md#cost-of-correctness), one whole trace of 755,847 lists `history_expired`, with `confirmed: false`. That occurred in six of six runs.
- **Cause:** The [fix of D19](bug-expired-trace-after-overwrite.md) looks up each new pin among the fingerprints of stored traces. After a false match the leader finds no revision, and takes the trace for an expired one. With that lookup disabled, all traces were `complete` in three of three runs.
- **Test:** test/knownissues runs that command as an expected failure.

**Open.** No fix was built. Without the lookup, a partial trace can be `complete`, which is worse. Longer fingerprints would only lower the rate.
