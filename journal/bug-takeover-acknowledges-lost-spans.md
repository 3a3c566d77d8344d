# D10: a replaced agent answered 200 for spans that it discarded

- **Found by:** A model that tested the agent and wrote none of the code.
- **Symptom:** An export in progress got 200 after the new process had died.
- **Cause:** The relay only logged its error.
- **Fix:** The sink returns it, the request gets 503, and a plug-in's retry is not taken for a duplicate.
- **Test:** `TestExportFailsIfTheSuccessorHasExited`, `TestRequestThatTheSinkRefusesIsStoredOnItsRetry`.
- **Cost:** Not measured.
