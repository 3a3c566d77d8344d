# H51: `settings set` refuses the redaction that a forced recovery has merged

- **Found by:** A model that tested the guards and wrote none of the code.
- **Symptom:** A recovery merged two lists of 150 patterns. `settings set` refused the output of `settings get`, and new agents wait for that update.
- **Cause:** The merge of [X4's fix](bug-recovery-weakens-redaction.md) must keep every pattern, so it ignores the limits that an update must meet.
- **Fix:** The CLI and the API accept a redaction beyond the limits if the cluster already has each of its keys and patterns.
- **Test:** `TestRedactionBeyondTheLimitsIsAcceptedOnlyIfTheClusterHasIt`.
- **Cost:** One more read of the settings for an invalid redaction. Adding a pattern needs the list to be within the limits again.
