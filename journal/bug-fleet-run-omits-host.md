# W28: traces of large runs omitted a host

- **Found by:** The project's own fault runs.
- **Symptom:** 1 and 21 traces in fleet runs, and 1 in incident.yaml.
- **Cause:** Unknown.
- **Fix:** None. No new attempt was made.
- **Test:** A `long` case in test/knownissues, which has not been run.
