# W241: a process that is killed after its SDK's shutdown loses spans silently

- **Found by:** A model that tested the agent, the connectors and the clients and wrote none of the code.
- **Symptom:** The official Node.js auto-instrumentation answers SIGTERM with `sdk.shutdown()` and does not exit. A service that kept serving and was then killed lost
  a span, and its trace was `complete`. Python did the same. There, spans that ended after an explicit shutdown were also lost at a clean exit.
- **Cause:** After a shutdown, each idle round was a final export, so the agent expected nothing more. An explicit shutdown also removes the exit handler of the Python SDK.
- **Fix (partial):** A process that records after a shutdown sends watermarks until it has been idle for 5 s, so that the agent reports its kill. The Python plug-in has its own exit handler.
- **Tests:** `TestProcessThatRecordsAfterItsShutdownSendsWatermarksUntilItIsIdle`, `TestExitAfterAShutdownSendsTheLaterSpansAndAFinalExport`.
- **Cost:** Such a process counts as killed if a signal ends it within 5 s of its last span. Before a shutdown, each export has one more comparison. Not timed.
  A model that tested the fixes of the clients and wrote none of the code measured two effects. A service that drains after the SDK's shutdown and then raises the signal
  again counts as killed, so traces of other hosts get `spans_dropped` for about 6 s. With a paused agent, Python's exit after a shutdown took 4.9 to 8.7 s in place of 3.0 to 3.8 s.
- **Fixed** with [the queue](plugin-queue.md), which has the span before `end` returns. `TestSpanAfterAShutdownSurvivesAKill` shows it.
- **Fixed** over OTLP with [the visit stream](visit-stream.md), which has the start before the handler runs (`TestVisitStreamHasTheFirstSpanAfterAShutdown`).
- **Open with no stream,** as behind a sidecar: A process that has been idle since its final export can record a span and be killed before its next export, 150 ms later.
  `TestKillAtTheFirstSpanAfterAShutdownIsReported` is the expected failure.
- **Rejected, not built:** With no final export at a shutdown, each process that then ends by a signal would count as killed, also when it has lost nothing. That is the
  usual stop of such a service, and each would make the traces of a few seconds `incomplete`.
