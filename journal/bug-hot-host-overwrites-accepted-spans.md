# D27: hot hosts overwrite spans of accepted traces

- **Found by:** The project's own fault runs.
- **Symptom:** Up to 690 traces in a run, in overload or after the kill of a coordinator. It did not recur in four runs at f6c4e16.
- **Cause:** In overload, the delay that admission permits can exceed the history. After a kill it is not established.
- **Fix:** None of its own. Only `stored: true` follows the storage of the spans, and only for hosts that keep up with the feed.
- **Overload:** Reproduced with half a second of history, also at f6c4e16; see [the cause and three failed attempts](overload-short-history.md). test/knownissues has an expected failure.
- **Not reproduced** in seven earlier [scaled-down runs](incident-runs-after-fixes.md) with 0.3 to 2.6 s of history, five of them with a leader killed in the storm. One was `retrace-sim run scenarios/slow-hot-host.yaml --node-cpus 0-4 --set triggers.1.rate_per_s=6000`, which once reported it as `lost_after_acceptance`.
- **At full size:** One run of `fleet-incident.yaml` had 53 `lost_after_acceptance` in 5,356,000 triggered requests. The four samples are of one host with 14 s of history, which had returned from a partition at 102 s.
  The leaders' event loops were 3 s behind, and it got the keys about 18 s late. Each sample lists it as `evicted`. The expected failure has the same delay beyond the history, but no partition.
