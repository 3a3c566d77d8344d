# D19 remainder: an expired trace is triggered again after a host has overwritten it

- **Found by:** The model that made [the first fix](bug-stored-trace-ignores-trigger.md), as its remainder.
- **Symptom:** The trace was `complete` without that host's spans.
- **Cause:** A stored trace leaves no fingerprint when its summary is evicted, so the host claimed to have never had it.
- **Fix:** A report says whether the host has had a final release for the trace. If the store has no revision of such a trace, its period is unlimited. Each host that has evicted any summary reports a history that is shorter than that period, and longer than any other.
- **Test:** `TestExpiredTraceListsTheHostThatHasOverwrittenIt`.
- **Cost:** Such a trace lists every wrapped host and every remembered fault, with `confirmed: false`. One flag bit on the wire, and one ring lookup for each report of a previously stored trace. Not measured.
- **Rejected:** Fingerprints of stored traces, which would take history from other traces in a storm.
- **Remains:** If every host has evicted its stored part, nothing shows that the trace existed. It is then `not_found`, or judged by its newer spans alone.

**Open.** No fix of that was built. test/knownissues has an expected failure.
