# D27: hot hosts overwrite spans of accepted traces

- **Found by:** The project's own fault runs.
- **Symptom:** Up to 690 traces in a run, in overload or after the kill of a coordinator. It did not recur in four runs at f6c4e16.
- **Cause:** Not established.
- **Fix:** None. No new attempt was made.
- **Test:** A `long` case in test/knownissues, which has not been run.
