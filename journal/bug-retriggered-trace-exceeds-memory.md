# H32: the export of a large trace that was triggered again exceeds `--memory-limit`

- **Found by:** the model that fixed the rest of H17 for the export, by reading.
- **Symptom:** The export of a trace of 150 MB took 172 MiB under a limit of 128 MB.
- **Cause:** A later trigger copies all revisions into one page. A page has one checksum, so it is written and read whole.
- **Fix:** A trace above a sixteenth of the limit is not copied. Its first pack is retained, as for any other failed copy.
- **Test:** `TestTraceThatIsLargeForTheMemoryLimitRetainsItsPackInsteadOfACopy`.
- **Cost:** That shard's expiry waits for the later trigger's retention, which can double its disk use. With a limit of 4 GB, no trace is that large.
- **Remains:** A large page that an earlier release, a repair or a merging restore has written is still read whole. Reading it in parts needs a checksum for each part.

**Open.** No fix of that was attempted. The case gets such a page by lowering the limit from 4 GB: the export of 150 MB peaked at 199 MB under 128 MB. test/knownissues has an expected failure.
