# D19 remainder: an expired trace is triggered again after a host has overwritten it

- **Found by:** The model that made [the first fix](bug-stored-trace-ignores-trigger.md), as its remainder.
- **Symptom:** The trace was `complete` without that host's spans.
- **Cause:** A stored trace leaves no fingerprint when its summary is evicted, so the host claimed to have never had it.
- **Fix:** A report says whether the host has had a final release for the trace. If the store has no revision of such a trace, its period is unlimited. Each host that has evicted any summary reports a history that is shorter than that period, and longer than any other.
- **Test:** `TestExpiredTraceListsTheHostThatHasOverwrittenIt`.
- **Cost:** Such a trace lists every wrapped host and every remembered fault, with `confirmed: false`. One flag bit on the wire, and one ring lookup for each report of a previously stored trace. Not measured.

## Every host has overwritten its part

- **Symptom:** The ID was used again, and the trace was `complete` with only the new request.
- **Cause:** Nothing showed that the trace had existed.
- **Fix:** An evicted stored summary leaves a fingerprint under a derived key, so that it is not taken for a loss. A new pin looks it up, and reports the final release.
- **Test:** `TestHostRemembersAStoredTraceThatItHasOverwritten`.
- **Cost:** Stored traces take [a limited share](bug-stored-traces-shorten-history.md) of the set of fingerprints. One more lookup for each new pin, which matches falsely about twice in a million. Not measured.
- **Remains:** No host of the new request, and not that of its trigger, remembers the old one. The trace is then judged by its newer spans alone.

**Open.** Other hosts see only the feed. A second lookup for each key on every host would double the false matches that make whole traces `incomplete`, and was not built.
No bounded memory covers an ID that returns after the fingerprints have expired, which with the default retention is the usual case. test/knownissues has an expected failure.
