# A37: shards with 10,000 refused traces stop the export of other shards

- **Found by:** a model that tested the export's fixes and wrote none of the code.
- **Symptom:** With two such shards and two read slots, a third shard exported nothing.
- **Cause:** A shard waited for its limit of 64 uncommitted requests in the middle of a segment, and held its read slot.
- **Fix:** It waits before it takes the slot. It may exceed the limit by 16 requests to finish a segment.
- **Test:** `TestShardWithUncommittedRequestsHoldsNoReadSlot`.
- **Cost:** A failover can repeat up to 16 more requests.
- **Remains:** A segment that needs more than those 16 requests (48 MiB) can still hold the slot.

**Open.** No fix of that was attempted. The case runs the pipeline with uncommitted requests in place of 10,000 refusals. test/knownissues has an expected failure.
