# H6: a flush blocks the service while the agent is down

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Python's `force_flush()` took 30 s, and the service's later processors were not flushed.
- **Cause:** The plug-in used the caller's whole timeout and returned False. Java's result never completed, and Go waited for as long as its context.
- **Fix:** Python and Java wait 2 s, as Node.js does, and Python always returns True. Go waits 10 s if the context has no deadline.
- **Test:** `TestFlushReturnsWhileAgentIsDown` and `TestForceFlushWithoutDeadlineEndsWhileAgentIsDown`.
- **Cost:** Python's result says nothing about the agent.
