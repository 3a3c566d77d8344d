# A8: whole traces end as call_unresolved

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Four cases with no fault: a consumer in the same process, a batch consumer in the trace of its messages, an expired context, and an
  injection before the first connection.
- **Cause:** No client acknowledged a local producer, and the plug-ins skipped links within one trace. `retracehttp` took a call with no `GetConn` for
  one that may have been sent.
- **Fix:** A consumer acknowledges every link, and a child an ended producer that was not injected. Such a producer's call has its span ID as the call ID,
  and a link that is not remote matches only that ID. `retracehttp` expects no callee if the request was invalid, or if the context had
  expired beforehand. With no cluster key, all four clients send a version 1 breadcrumb with a zero host, which every release matches by its call ID.
- **Test:** Two shared vectors, a case of `TestEdgeCases`, `TestConsumerInTheSameProcessIsTheCallee`, `TestExpiredContextExpectsNoCallee`,
  `TestCallBeforeTheFirstConnectionIsMatchedByID` and `TestCallWithoutTokenSendsItsID`.
- **Cost:** One more record for each such link. Before the first connection the cluster's declarations are unknown, so an external destination can
  receive the two IDs.
- **Failed attempts:** Matching a call with no breadcrumb by a counted child gave partial `complete` traces in `TestSimulation`, for the seeds 363, 789
  and 992: the child of an unrecorded call stood for a recorded one. Matching a local link by its span caused bug-local-link-hides-callee.md.

## A full tracestate

- **Cause:** The callee of a server, consumer or internal span received only the span ID, which all calls of that span share. Displacing a member was A14.
- **Fix:** All four clients then send the breadcrumb in the header `retrace-call`. Its extraction records an empty visit with the call ID. A client or producer span
  sends none: it is matched by its span, and the AWS instrumentation of Node.js drops the whole context if a message would have over 10 attributes.
- **Test:** `TestCallOfAServerSpanWithAFullTraceStateIsComplete`, and `TestBreadcrumbWithNoRoomInTraceStateHasItsOwnHeader` in sdk and test/plugins.
- **Cost:** One more header lookup in an extraction whose `tracestate` has only other members. Such a trace waits for `export_wait`. A callee of an earlier release ignores the header.
