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
- **Remains:** A call from a server or internal span whose `tracestate` has no room for the breadcrumb. The entry is unconfirmed. The callee then
  receives only the span ID, which all calls of that span share, recorded or not, so no rule of the coordinator can match it (see below). Displacing a member was
  A14.
- **Failed attempts:** Matching a call with no breadcrumb by a counted child gave partial `complete` traces in `TestSimulation`, for the seeds 363, 789
  and 992: the child of an unrecorded call stood for a recorded one. Matching a local link by its span caused bug-local-link-hides-callee.md.
- **Undone fix:** All four clients sent such a breadcrumb in a second header, `retrace-call`, whose extraction recorded an empty visit. That made the whole trace `complete`.
  A model that tested the fixes of the clients and wrote none of the code found two worse faults. A relay that extracted the header, started no span and forwarded
  the headers matched the call, so a trace was `complete` without its killed callee. A gateway also forwarded the header to a declared external destination.

**Open.** The full `tracestate` has no fix. test/knownissues has an expected failure.
