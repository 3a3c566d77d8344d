# D41: Node.js spans lack asynchronous resource attributes

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** No `host.id` without a stock exporter or a sampled span.
- **Cause:** The SDK resolves them only in `waitForAsyncAttributes`.
- **Fix:** The plug-in calls it at its start, and holds spans for up to 1 s for it.
- **Test:** `TestNodeExportsAsynchronousResourceAttributes`.
- **Cost:** The first export may be 1 s later.
