# H28: collecting one large trace exceeds `--memory-limit`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A trace of 190 MB took 351 MB under a limit of 128 MB.
- **Cause:** Not confirmed.
- **Fix:** None. No new attempt was made.
- **Test:** An expected failure in test/knownissues.
