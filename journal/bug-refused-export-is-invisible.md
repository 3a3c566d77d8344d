# W15: a refused export left its trace `complete`

- **Found by:** Two models that tested the agent and the connectors, and wrote none of the code.
- **Symptom:** The trace finished during the 8 s before a 503. A 413 recorded no loss.
- **Cause:** A wait for memory did not hold back the watermark. A 413 counted only if its prefix had a trace ID.
- **Fix:** That wait counts as backlog, and any oversized body that starts as OTLP is a loss.
- **Test:** `TestRequestThatWaitsForMemoryIsBacklogAndNotIdle`, `TestOversizedRequestIsALossEvenIfItsPrefixHasNoTraceID`.
- **Cost:** Statuses wait for such a request. Speed was not measured.

[A later fix](bug-refused-late-span.md) covers the late spans of finished traces.
