# D44, A33: a plug-in drops every batch for a collector on gRPC's C core

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** While the agent was down, a local `grpcio` collector got no span. Also (A33), an agent that was killed during the first probe got stock copies.
- **Cause:** That server answers the probe with `RST_STREAM`, which the plug-ins ignored. Since an earlier fix, a timeout left the peer unknown without
  limit. One closed connection counted as a collector.
- **Fix:** `RST_STREAM` is an answer. A timeout or a closed connection leaves the peer unknown, but the fourth makes it a collector. So an agent that was
  paused for over 8 s got copies too. A timeout therefore does not count while the agent's HTTP port accepts a connection and leaves a request unanswered.
- **Test:** `TestStockExportAfterProbesWithNoIdentity`, `TestStockExportAfterTheLastProbeTimesOut`.
- **Cost:** The first batch for a local TLS collector waits 0.45 s longer. While the agent is paused, a batch for an unknown endpoint that is silent too
  fails after up to 12 s. A collector that answers or closes the probe is not affected.
