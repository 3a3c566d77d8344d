# H223: purges and repairs of all shards at once exceed the memory limit

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** With 12 shards of 50 MB and `--memory-limit=256MB`, a purge or the repair of an empty disk peaked at 595 to 635 MB.
- **Cause:** Each shard held a whole pack, and nothing limited how many did so at once.
- **Fix:** A purge copies a pack file through a reader that applies the erasure. A repair above a 256th of the limit verifies the segments in a temporary file. The shards of a node share a quarter of the limit for
  the S3 objects that they read whole. Below 1 GiB, a node rebuilds one blob at a time.
  The tester's script then peaked at 219 MB with whole copies, 230 MB with S3, and 222 MB on six coordinators, where two rebuilds at a time had reached 258 MB.
- **Test:** `TestPurgeAndRepairStreamALargePack`, `TestShardsShareTheMemoryForWholePacks`, `TestNodeWithLittleMemoryRebuildsOneBlobAtATime`. `TestErasedReaderReturnsTheBytesOfErasePack` compares the two erasures on damaged packs.
- **Cost:** A purge reads a changed segment four times, from the page cache. A repair copies its bytes once more, and needs their space twice for that time. Not timed.
- **Remains:** One blob or object that is too large for the limit (bug-backup-of-large-page-exceeds-memory.md).
