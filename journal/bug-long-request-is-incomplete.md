# A7: a request that outlasts its host's history is `incomplete`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A whole trace lists `spans_dropped` with no fault.
- **Cause:** The ring wraps while the request runs.
- **Fix:** None. No new attempt was made.
- **Test:** An expected failure in test/knownissues.
