# H231: reads and backups failed for good after a forced recovery

- **Found by:** CI, in an intermittent failure of `TestBackupKeepsLostSpansAndRestoreRepairsThem`.
- **Symptom:** After `force-recovery --accept-data-loss`, reads of the lost traces and every backup failed with `corrupt data` (503), in place of `storage_lost`.
- **Cause:** The rebuild writes one stripe of zeros in place of consecutive lost stripes. If leadership moved before its commit, as it often does 2 s after a recovery, the next leader rebuilt from those files. It checked only the payloads that name a stripe of the files, found none, and committed the blob with no loss.
- **Fix:** A live payload whose stripe the files do not have counts as corrupt, so the rebuild records it as lost.
- **Test:** `TestAcceptedLossIsRecordedAfterAnUncommittedRebuild`.
- **Cost:** One lookup for each stripe of a rebuild.
