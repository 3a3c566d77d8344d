# W48, W77: a failover in a base transport hides an absent callee

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** A base transport injected for each of two servers. The first was killed before its export, and the trace was `complete`.
- **Cause:** The fix of A35 gave every injection of an open `otelhttp` client span the ID in its carrier, so the second server matched both requests.
  A pending call of `retracehttp` did the same (W77, found by the model that fixed W48).
- **Fix:** That change is reverted. Below `retracehttp`, an injection keeps the ID only while the request has had no connection.
- **Test:** `TestEachAttemptThatABaseTransportInjectsHasItsOwnCallID`.
- **Cost:** A35 is open again (bug-shared-call-id.md): a base of stock `otelhttp` that injects again gives `call_unresolved`.
  So does a base of `retracehttp` that first makes another request with the same context.
- **Remains:** Below `retracehttp`, two attempts share an ID if both are injected before the first connection, or if the base reports no
  connections. So do attempts that are not injected again.

**Open.** No fix of that was attempted. The expected failure in test/knownissues shows the shared ID for the first condition, in the library alone. The others are known from reading.
