# H21: a waiting export was closed as idle

- **Found by:** It was a known limit. A model that tested the agent reproduced it.
- **Symptom:** At the connection limit, an export that waited for memory got no response.
- **Cause:** Only transferred bytes counted as activity.
- **Fix:** A request holds its HTTP or gRPC connection while it waits for the agent.
- **Test:** `TestRequestThatWaitsForMemoryIsBacklogAndNotIdle`.
- **Cost:** A new connection is refused if all others are active or held.
