# H60: a backup, a purge or a repair reads a large page whole

- **Found by:** The model that fixed H32, by reading.
- **Symptom:** A trace of 60 MB was copied into one page under `--memory-limit=4GB`. Its backup under 128 MB peaked at 227 MB, and at 96 MB without the copy, in one run each.
- **Cause:** A response of the backup held whole segments, which the coordinator encoded in memory. A purge and a repair held a whole pack.
- **Fix:** A backup streams a page above 8 MiB once its segment or payload exceeds a 64th of the limit. The response and the files keep their format. Purges and repairs of replicated packs stream too (bug-maintenance-exceeds-memory.md).
  In the same case the backup then peaked at 90 MB, the purge at 80 MB and the repair at 47 MB, in one run each.
- **Test:** `TestBackupStreamsALargePage`, `TestPurgeAndRepairStreamALargePack`, `TestEveryCoordinatorSendsALargePageToABackup`.
- **Cost:** A backup reads such a page three times, or five times through a coordinator without a replica, and does not compress the small pages of that response. Not timed.
- **Full blobs:** The rewrite of an erasure-coded blob holds all its fragments, so a full blob of ordinary traces did not fit in 128 MB. A new blob now ends at an eighth of the limit, and at least 8 MiB, which changes nothing from 512 MiB on.
  With 500 traces of 200 KB in two shards on four coordinators, a purge under 128 MB peaked at 170 MB before, in one run, and at 105 and 107 MB afterwards. Six coordinators gave 105 MB, and a limit of 256 MB gave 215 MB.
  `TestBlobSizeFollowsTheMemoryLimit` checks the size. It costs up to four times the fragment files and catalog entries at 128 MB; not timed.
- **Remains:** A blob that was written under a higher limit, or holds one very large trace: that purge still peaked at 213 MB. Streaming it was not attempted. The decoder tries subsets of whole pieces against the checksum of each payload,
  so it would have to be rewritten, and a fault in it destroyed data before (bug-wrong-fragment-rebuild.md). By reading, a read of a large page whose first copy is corrupt also holds it whole.
- **Attempt for S3, not landed:** The rewrite of an object holds it whole. A purge of a 120 MB trace under 128 MB usually deletes that object, and peaked at 56 to 68 MB. In a build that forced the rewrite, it peaked at 157 and 169 MB.
  Streaming the object through the reader that erases replicated packs gave 104 and 105 MB, and read about 490 MB more from the bucket. All those reads must fit in the deadline of the upload (bug-s3-paused-leader-restores-spans.md),
  or the purge never ends. They are also separate requests for the only copy, so a successor's erasure between them could give an object whose footer and checksum disagree. Both need a fault test.

**Open.** test/knownissues has an expected failure.
