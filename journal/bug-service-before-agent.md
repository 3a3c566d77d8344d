# W23: a span is stored twice if a service starts while its agent is down

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Two copies, `span_id_reused` and `inferred`.
- **Cause:** A batch for an unknown peer went to the stock exporter, whose retry then reached the agent.
- **Fix:** The batch waits in the plug-in until the endpoint accepts a connection, and is then discarded or passed on. After 8 s it fails, as it would
  after the retries of the stock exporter.
- **Test:** `TestStockExportBeforeThePeerStartsReachesOnlyACollector`.
- **Cost:** Until that first connection, the 8 s replace the exporter's own retry settings.
