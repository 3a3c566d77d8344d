# W14: two calls get one ID

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** One callee stood for both, so a trace was `complete` without a host.
- **Cause:** The plug-ins reused the ID of an open client span whatever the carrier. All clients took a breadcrumb in the carrier to be unsent.
- **Fix:** In Go, each injection of a span is a new call, and a child takes over its parent's call only once. A plug-in reuses the ID only of a client
  or producer span whose context is in the carrier.
- **Test:** Three shared vectors, `TestEachInjectionIntoOneCarrierIsACall` and `TestInjectedRequestThatIsSentTwiceMakesTwoCalls`.
- **Cost:** An injection that is overwritten in any other way, and never sent, now gives `call_unresolved`.
- **Remains:** No client sees whether a carrier was sent. So a sent carrier that a child span reuses, or in a plug-in the same client or producer
  span, still has one ID. So has a carrier that a plug-in cannot read, in Java unless the destinations differ. A failed host is listed all the same,
  because every host is a candidate.
- **Failed attempt:** Found by a model that tested the fix and wrote none of the code. A new ID for every Go injection gave `call_unresolved` if the
  base of `retracehttp` injected again. Until it is finished, a tracked call now keeps its ID, or stays external, in the carrier that has it
  (`TestTrackedCallKeepsItsIDUntilItIsFinished`, `TestExternalTrackedCallStaysExternalUntilItIsFinished`).
