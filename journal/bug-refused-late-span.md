# W15: a refused late span left its finished trace `complete`

- **Found by:** The model that made [the first fix](bug-refused-export-is-invisible.md), as its remainder.
- **Symptom:** A request got 413, and a finished trace with a span in it stayed `complete`.
- **Cause:** The refusal became a loss interval of the host, which counts only for periods that overlap it. The request's trace IDs were not read.
- **Fix:** The agent searches a request that gets 413, gets 503 for lack of memory or is cut off for trace IDs, in constant memory. Each watched trace gets a record that reopens it with unconfirmed `spans_dropped`.
- **Test:** `TestSinkGetsEveryTraceIDOfARefusedRequest`, `TestRefusedSpanIsAnUnconfirmedLossOfAWatchedTrace`.
- **Cost:** A refusal takes up to 1.5 s longer. The entry stays if a retry succeeds, and in JSON a link counts like a span. The buffer has a new record kind, with no new version. Accepted requests are unaffected.
- **Rejected:** Reopening every watched trace after any loss, because one refusal would mark 10 minutes of the fleet's traces. A confirmed rejection, because the sender may retry.
- **Remains:** The agent reads no ID from a refused connection, beyond 1.5 s, beyond four concurrent refusals, or while its ring has no free page.

## Regression: a link counted as a span

A model that tested this fix on the real programs, and wrote none of the code, found that a refused OTLP/JSON request made a trace `incomplete` to which it only linked.
The search took every `traceId`. It now skips the text that is nested in a span's members. `TestSinkGetsEveryTraceIDOfARefusedRequest` has a link in each span and
fails without that. The cost is one more pass over a refused request, which was not measured. An invalid JSON document that was read whole still counts its links.

**Open.** No fix of that was built. The case uses a refused connection; the other three conditions were not tried. test/knownissues has an expected failure.
