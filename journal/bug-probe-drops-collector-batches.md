# D44, A33: a plug-in drops every batch for a collector on gRPC's C core

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** While the agent was down, a local `grpcio` collector got no span. Also (A33), an agent that was killed during the first probe got stock copies.
- **Cause:** That server answers the probe with `RST_STREAM`, which the plug-ins ignored. Since an earlier fix, a timeout left the peer unknown without
  limit. One closed connection counted as a collector.
- **Fix:** `RST_STREAM` is an answer. A timeout or a closed connection leaves the peer unknown, but the fourth makes it a collector.
- **Test:** `TestStockExportAfterProbesWithNoIdentity`.
- **Cost:** The first batch for a local TLS collector waits 0.45 s longer. An agent that is paused for over 8 s from the first probe gets copies, so
  those traces are `inferred`: a plug-in cannot tell it from a collector that ignores the probe, and must not drop that one's spans.

**Open.** No fix for the paused agent was attempted. test/knownissues has an expected failure.
