# W14, A35: two calls get one ID

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** One callee stood for both, so a trace was `complete` without a host.
- **Cause:** The plug-ins reused the ID of an open client span whatever the carrier. All clients took a breadcrumb in the carrier to be unsent.
- **Fix:** In Go, each injection of a span is a new call. A plug-in reuses an ID only if that span's context is in the carrier. In all
  four clients, a child span that overwrites its parent's breadcrumb makes a new call, and an empty visit matches the parent's call.
- **Test:** Four shared vectors, `TestEachInjectionIntoOneCarrierIsACall` and `TestInjectedRequestThatIsSentTwiceMakesTwoCalls`.
- **Cost:** An injection that is overwritten in any other way, and never sent, now gives `call_unresolved`. Two layers of instrumentation write one more
  visit and call.
- **Remains:** If the parent's carrier was sent before the child reused it, the absence of that first callee is unnoticed. No fix is possible: the client
  sees the same calls as for two layers around one request, and an absent callee leaves no record, so each such request would be `incomplete`. For the
  same reason, a child keeps its parent's ID if the carrier cannot be read, in Java unless the destinations differ, and so does a span of Java's stock
  instrumentation that is injected again (bug-plugin-failover.md). A failed host is listed all the same, because every host is a candidate.
- **Failed attempt:** Found by a model that tested the fix and wrote none of the code. A new ID for every Go injection gave `call_unresolved` if the
  base of `retracehttp` injected again. Until it is finished, a tracked call now keeps its ID, or stays external, in the carrier that has it
  (`TestTrackedCallKeepsItsIDUntilItIsFinished`, `TestExternalTrackedCallStaysExternalUntilItIsFinished`).
  The same base below stock `otelhttp` (A35) gives `call_unresolved`. Keeping the ID of its open client span fixed that, but a base that injected for
  each of two servers then made one call, and a trace was `complete` without the first server (W48). That change is reverted
  (`TestEachAttemptThatABaseTransportInjectsHasItsOwnCallID`).
  Below `retracehttp`, a retry over `otelhttp`, or a second layer of it, made a further call that stayed unmatched after a refused connection (A38). If
  the request got no connection at all, up to 64 such calls now expect no callee either (`TestAttemptsExpectNoCalleeOnlyWithNoConnection`).
- **Further fix:** In Go, the parent's call gets no empty visit if `net/http` has written its breadcrumb (`TestChildSpanDoesNotMatchTheCallOfAWrittenRequest`).

**Open.** For any other send, the reused carrier has no fix: `TestWholeAndPartialRequestsOfTheLibraryHaveEqualEvents` runs both requests.
Without the empty visit, the Go library left a call unmatched for two layers of `otelhttp`, and
for a request that is injected before a wrapped client sends it (`TestStockOtelHTTPInTwoLayersLeavesNoUnmatchedCall`, `TestInjectedRequestThatIsSentTwiceMakesTwoCalls`).
test/knownissues has an expected failure.
A35 is open too: below stock `otelhttp`, an attempt kept the ID until `net/http` had written it. It passed the expected failure, but a base that had sent a copy
of the first headers with another context then made one call for two servers, so a partial trace would be `complete`. The same test shows that both requests have equal events.
The expected failure is
`TestInjectionBelowStockOtelHTTPKeepsTheCall`.
