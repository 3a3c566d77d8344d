# D17: a plug-in discards the spans of a collector that has the agent's gRPC port number

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** The existing pipeline got no span, with no log.
- **Cause:** A plug-in paired `grpc_port` with the host of `RETRACE_AGENT_URL`, although the agent's listener may be on another address or behind a
  port mapping.
- **Fix:** A gRPC endpoint must itself answer the new method `/retrace.Agent/Identify`. An HTTP exporter is matched only with the agent's HTTP port.
- **Test:** `TestStockGRPCExportIsDiscardedOnlyForAnAgent` and `TestHTTPCollectorOnTheAgentsGRPCPortGetsTheStockExport`.
- **Cost:** One call every 5 s while a gRPC exporter has spans. An earlier agent lacks the method, so it gets the copies and its traces are
  `inferred`.
- **Remains:** A released plug-in has the bug until it is replaced.
- **Failed attempt:** Found by a model that tested the fix and wrote none of the code.
  A timeout of the first probe counted as a collector, so a paused agent got copies. It now leaves the peer unknown
  (`TestProbeTimeoutSendsNoStockCopy`).
