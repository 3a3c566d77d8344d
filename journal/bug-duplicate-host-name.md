# W36: a duplicate host name hides a dead agent

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** The survivor proved coverage for the dead agent.
- **Cause:** Its buffer was older than the request.
- **Fix:** A buffer that predates the last ack of the previous incarnation counts as lost until the change.
- **Test:** `TestOlderBufferWithTheSameHostNameProvesNothing`.
- **Cost:** None expected.
- **Remains:** Only a leader that saw both incarnations knows this, and the cluster status does not show the conflict.
