# H32: the export of a large trace that was triggered again exceeds `--memory-limit`

- **Found by:** the model that fixed the rest of H17 for the export, by reading.
- **Symptom:** The export of a trace of 150 MB took 172 MiB under a limit of 128 MB.
- **Cause:** A later trigger copies all revisions into one page. A page has one checksum, so it is written and read whole.
- **Fix:** A trace above a sixteenth of the limit is not copied. Its first pack is retained, as for any other failed copy.
- **Test:** `TestTraceThatIsLargeForTheMemoryLimitRetainsItsPackInsteadOfACopy`.
- **Cost:** That shard's expiry waits for the later trigger's retention, which can double its disk use. With a limit of 4 GB, no trace is that large.

## Large pages that are already stored

- **Cause:** A page from an earlier release, a higher limit or a merging restore was still read whole, by the export, the scrub and the scan of a pack at the start.
- **Fix:** The export streams a frame above 8 MiB once to verify it, and keeps a checksum for each report's blocks, which it then reads one at a time from any copy. The format is unchanged. The scan of a pack uses a buffer of 1 MiB.
- **Test:** `TestLargePageIsLoadedInRanges`, which fails without the fix, and `TestScanOfAPackFindsExactlyItsUndamagedSegments`. The export of 150 MB under 128 MB peaked at 224 MB before and at 107 MB after, in one run each.
- **Cost:** One read for each report in each pass of the export; not timed.
- **Remains:** If the streamed copy is damaged, the page is read whole. A backup, a purge, the repair of a replica, and the scrub and repair of a blob hold a whole segment or file.
