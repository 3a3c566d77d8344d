# W48, W77: a failover in a base transport hides an absent callee

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** A base transport injected for each of two servers. The first was killed before its export, and the trace was `complete`.
- **Cause:** The fix of A35 gave every injection of an open `otelhttp` client span the ID in its carrier, so the second server matched both requests.
  A pending call of `retracehttp` did the same (W77, found by the model that fixed W48).
- **Fix:** That change is reverted. Below `retracehttp`, only the first further injection keeps the ID, and only while the request has had no connection.
  The same holds for a child span. Each other injection before that connection gets its own ID. When the request ends, as many IDs expect a callee as there
  were connections, or all if the base reports none. The response names one of them, and otherwise the last ones are selected. A wrong selection is safe: an
  unsent ID stays unmatched, and if n distinct IDs are matched, each of n connections has its callee. A connection after the end adds an unmatched call.
  With `net/http`, an unsent ID also needs a failed attempt (bug-mirrored-request.md).
- **Test:** `TestEachAttemptThatABaseTransportInjectsHasItsOwnCallID`, `TestEachReinjectedAttemptThatMayBeSentExpectsItsOwnCallee`,
  `TestChildSpanDoesNotReuseTheIDOfASentRequest`.
- **Cost:** A35 is open again (bug-shared-call-id.md): a base of stock `otelhttp` that injects again gives `call_unresolved`.
  So does a base of `retracehttp` that injects twice for one request.
  Speed was not measured.
- **Remains:** An attempt that the base sends without injecting has the request's ID, which the first injected attempt may have too.

**Open.** That is a proxy's retry inside the process: the attempts have equal headers, and the library cannot change a base's copy of them. An unmatched
call for each further connection would make every retried request `incomplete`, also after a stale idle connection of `net/http`. A fix needs a count of attempts
in the call record and of visits in the coordinator, which was not built. `TestRequestThatABaseTransportSendsTwiceExpectsTwoCallees` is the expected failure.
