# W36: a duplicate host name hides a dead agent

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** The survivor proved coverage for the dead agent.
- **Cause:** Its buffer was older than the request.
- **Fix:** A buffer that predates the last ack of the previous incarnation counts as lost until the change.
- **Test:** `TestOlderBufferWithTheSameHostNameProvesNothing`.
- **Cost:** None expected.

## After an election

- **Cause:** Only a leader that had seen both incarnations knew of the conflict, and between two changes either agent answered for both.
- **Fix:** An incarnation that comes back proves a second agent. The host then proves nothing until a minute after the last such change, and the shard's record keeps that time.
- **Test:** `TestAgentsThatShareAHostNameProveNothingAfterAnElection`.
- **Cost:** Every trace is `incomplete` while two agents share a name, and for a minute afterwards. The record has the new field `conflicts`.
- **Remains:** A second agent that no leader has ever seen is a host outside the fleet (W26).
