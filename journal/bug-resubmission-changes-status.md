# A13: a resubmitted trigger makes a trace `incomplete`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A `complete` trace lists hosts that failed later.
- **Cause:** The resubmission counts as a new trigger.
- **Fix:** None. No new attempt was made.
- **Test:** An expected failure in test/knownissues.
