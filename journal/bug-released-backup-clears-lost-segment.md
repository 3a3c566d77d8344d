# D92: an earlier release's backup turns `storage_lost` into `complete`

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After the upgrade, the restore of a backup that was taken after a loss made the trace `complete` with 1 of 2 spans.
- **Cause:** Earlier releases have one detail for a lost segment and for lost span data. The merge took it for the latter, which the cluster's intact copy of that revision ended.
- **Fix:** The merge converts it to a lost segment, in the backup and in stored revisions that have their span data. In the backup's last revision, without span data, it counts as both.
- **Failed attempt:** Counting it as both in every revision failed `TestBackupOfRepairedTraceRestoresItsSpans`.
- **Test:** `TestLostSegmentThatAnEarlierReleaseRecordedSurvivesAMerge`.
- **Cost:** A trace that lost only the span data of its last revision stays `incomplete` if such a backup is restored, even after an intact one.
