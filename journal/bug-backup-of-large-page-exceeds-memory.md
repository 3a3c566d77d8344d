# H60: a backup, a purge or a repair reads a large page whole

- **Found by:** The model that fixed H32, by reading.
- **Symptom:** A trace of 60 MB was copied into one page under `--memory-limit=4GB`. Its backup under 128 MB peaked at 227 MB, and at 96 MB without the copy, in one run each.
- **Cause:** A response of the backup held whole segments, which the coordinator encoded in memory. A purge and a repair held a whole pack.
- **Fix:** A backup streams a page above 8 MiB once its segment or payload exceeds a 64th of the limit. The response and the files keep their format. Purges and repairs of replicated packs stream too (bug-maintenance-exceeds-memory.md).
  In the same case the backup then peaked at 90 MB, the purge at 80 MB and the repair at 47 MB, in one run each.
- **Test:** `TestBackupStreamsALargePage`, `TestPurgeAndRepairStreamALargePack`, `TestEveryCoordinatorSendsALargePageToABackup`.
- **Cost:** A backup reads such a page three times, or five times through a coordinator without a replica, and does not compress the small pages of that response. Not timed.
- **Remains:** The rewrite of an erasure-coded blob holds all its fragments. On four coordinators the purge peaked at 213 MB. Without the copy it peaked at 153 MB, so a full blob of ordinary traces does not fit in 128 MB either.
  By reading, the rewrite of an S3 object holds it whole, and so does a read of a large page whose first copy is corrupt.
  No fix of these was attempted. The decoder tries subsets of whole pieces against the checksum of each payload, so it would have to be rewritten, and a fault in it destroyed data before (bug-wrong-fragment-rebuild.md).

**Open.** test/knownissues has an expected failure.
