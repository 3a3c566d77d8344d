# H28: collecting one large trace exceeds `--memory-limit`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A trace of 190 MB took 351 MB under a limit of 128 MB. After the first fix, a late span of it still took 231 MB.
- **Cause:** Three bounds ignored the limit. A leader could hold 256 MiB of span data, read a whole trace to rescan its structure, and copy 256 MiB to renew a retention.
- **Fix:** The data budget of a node is at most a twelfth of the limit, and that of a shard at least a twenty-fourth or 32 MiB, whichever is less. A rescan above 16 MiB reads one revision at a time.
  Copies above a sixteenth of the limit are not made, and the trace's first pack is retained instead.
- **Test:** `TestCollectionOfALargeTraceStaysInsideTheMemoryLimit` and `TestAddedRevisionRenewsTheRetentionWithinTheMemoryLimit`.
- **Cost:** Below a limit of about 6 GB, less span data is in flight. A large rescan reads each page twice. A retained pack delays the expiry of the later ones. Not timed.
- **Remains:** A page that holds a whole trace is read and written whole: see bug-restore-exceeds-memory-limit.md.
