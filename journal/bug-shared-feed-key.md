# A49: a trace that shares its feed key with an overwritten one becomes `incomplete`

- **Found by:** The model that made the [second fix of W54](bug-trigger-before-clock-correction.md), with new seeds of `TestSimulationWithSharedKey`. It was not run on the real programs.
- **Symptom:** A trace was `complete` with every span, and then became `incomplete`. At least 10 of 15,000 new seeds fail. That test forces two trace IDs to have one key.
- **Cause:** A host's overwrite of one trace also counts for the other.
- **Fix:** None was attempted.
- **Test:** An expected failure in test/knownissues, with seed 11274.
