# A8: whole traces end as call_unresolved

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Four cases with no fault: a consumer in the same process, a batch consumer in the trace of its messages, an expired context, and an
  injection before the first connection.
- **Cause:** No client acknowledged a local producer, and the plug-ins skipped links within one trace. `retracehttp` took a call with no `GetConn` for
  one that may have been sent.
- **Fix:** A consumer acknowledges every link, and a child an ended producer that was not injected. `retracehttp` expects no callee if an
  `http.Transport` had no connection, or if the context had expired beforehand.
- **Test:** Two shared vectors, a case of `TestEdgeCases`, `TestConsumerInTheSameProcessIsTheCallee` and `TestExpiredContextExpectsNoCallee`.
- **Cost:** One more record for each such link.
- **Remains:** A call with no breadcrumb from a server or internal span. Matching it by a counted child was tried, and `TestSimulation` then gave
  partial `complete` traces for the seeds 363, 789 and 992: the child of an unrecorded call stood for a recorded one. A flag on the call would narrow
  that, but released agents reject an unknown flag. Waiting for the connection would block the service. A job can call `WaitUntilConnected`.
