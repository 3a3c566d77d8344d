# D24: A rule ignored a later match of a trace

- **Found by:** a model that tested the agent and wrote none of the code.
- **Symptom:** A second error span, 14 minutes after the first, neither triggered nor was counted.
- **Cause:** The set that suppresses repeated matches had no expiry.
- **Fix:** An entry expires after one minute, half of the shortest late window.
- **Test:** `TestTraceMatchesAgainWithinTheShortestLateWindow`.
- **Cost:** A trace that keeps matching is triggered once a minute. The set has the same size.
- **Failed attempts:** None.
