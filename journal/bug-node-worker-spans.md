# W41: a terminated Node.js worker loses spans silently

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `complete` with 2 of 3 spans.
- **Cause:** `terminate()` runs no exit handler, and the agent had not yet had a request from the worker.
- **Fix:** Until its first request, a worker with records sets a flag in shared memory. Its parent then reports a loss at its exit.
- **Test:** `TestNodeReportsLossOfTerminatedWorker`.
- **Cost:** 64 KiB of shared memory.
- **Remains:** The spans are still lost, as those of a killed process are. The trace is `incomplete`.
