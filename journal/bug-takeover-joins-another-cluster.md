# X12: a takeover joined another cluster

- **Found by:** It was a known limit. A model that tested the agent reproduced it.
- **Symptom:** With other `--coordinators`, the new process took the buffer to that cluster.
- **Cause:** Its probe checked only credentials and the protocol version.
- **Fix:** The probe names the host's cluster ID, and another cluster answers 409.
- **Test:** `TestAgentOfAnotherClusterDoesNotTakeOver`.
- **Cost:** An optional query parameter, which a coordinator of an earlier release ignores.
