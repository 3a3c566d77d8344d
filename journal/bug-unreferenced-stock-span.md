# W27: a lost span to which nothing refers

- **Found by:** The project's own fault runs.
- **Symptom:** The trace is `complete` without it.
- **Cause:** No Retrace process ever sees the span.
- **Fix:** None. No new attempt was made.
- **Test:** An expected failure in test/knownissues.
