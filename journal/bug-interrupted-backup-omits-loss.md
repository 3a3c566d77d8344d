# D93: a backup reuses the file of an interrupted run and omits a loss

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** Its restore gave `complete` with 1 of 2 spans.
- **Cause:** The file was written before a later segment of its pack was given up, and only the manifest records the `loss_version` of a file. By reading, a loss during a run had the same effect.
- **Fix:** A file that no manifest lists is reused only if its pack has no loss. A backup fails if a loss was recorded while it ran.
- **Test:** `TestBackupRecordsALossAfterAnInterruptedOne` and `TestBackupFailsIfDataIsGivenUpMeanwhile`.
- **Cost:** A resumed backup copies the packs with a loss again.
