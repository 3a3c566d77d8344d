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

## The same headers, sent twice (W77)

- **Cause:** A base transport, or `net/http` itself after a failure of a reused connection, sent one call ID to several servers. Any one visit matched it.
- **Fix:** Each client span of `otelhttp`, wrapped or not, observes the headers that `net/http` writes. Once a call ID is written twice, each request gets a
  request marker, a call whose ID is derived from the span ID. The coordinator expects as many distinct entry spans below that span. It counts spans
  because one request can have several visits. A marker only adds a condition, so it cannot make a trace `complete`. The accounting of `Call` is unchanged.
- **Test:** `TestRepeatedRequestIsCompleteOnlyWithEachCallee`, `TestEachRequestOfARandomBaseTransportExpectsItsOwnCallee` (100 seeds), `TestEachRequestMarkerExpectsItsOwnEntrySpan`.
- **Cost:** One `httptrace` hook for each such span; speed was not measured. A repeated request is `call_unresolved` if one attempt has no server span: it met a
  stale idle connection, a proxy answered it, or the server filtered it or started a new trace. The first two look the same as a killed callee. So is a call of over 64 requests.
- **Regressions:** [A261](bug-logged-request.md), which is fixed, and [A262](bug-goaway-retry.md), which is open.

A transport that reports only `RecordConnection` shows no headers, but more connections than injections mean that an ID was sent twice. After one injection each connection gets a marker, and
after several the call stays unmatched (`TestEachConnectionOfACustomTransportExpectsItsOwnCallee`).

**Open.** The library cannot see the headers of an attempt with another context, or of a proxy. A request with no
breadcrumb is not counted, and a stock SDK's span has no count. `TestRequestThatIsSentTwiceWithAnotherContextExpectsTwoCallees` is the expected failure.
