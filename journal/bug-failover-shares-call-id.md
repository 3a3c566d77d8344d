# W48: a failover below otelhttp hides an absent callee

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** A base transport injected for each of two servers. The first was killed before its export, and the trace was `complete`.
- **Cause:** The fix of A35 gave every injection of an open `otelhttp` client span the ID in its carrier, so the second server matched both requests.
- **Fix:** That change is reverted.
- **Test:** `TestEachAttemptThatABaseTransportInjectsHasItsOwnCallID`.
- **Cost:** A35 is open again (bug-shared-call-id.md): a base of stock `otelhttp` that injects again gives `call_unresolved`.
