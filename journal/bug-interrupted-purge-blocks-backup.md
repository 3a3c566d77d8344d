# H34: an interrupted purge makes backups fail

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** `backup` failed with corrupt data in a healthy cluster until the next requested purge.
- **Cause:** The purge had zeroed the payloads of expired traces, but had not erased their pages, and a backup reads every page.
- **Fix:** After a failed or lost payload, the backup leaves out the pages of expired traces, which a restore ignores anyway.
- **Test:** `TestBackupLeavesOutAnExpiredPageWhosePayloadIsErased`.
- **Cost:** None without such a failure.
