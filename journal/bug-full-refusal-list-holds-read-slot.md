# A37: shards with 10,000 refused traces stop the export of other shards

- **Found by:** a model that tested the export's fixes and wrote none of the code.
- **Symptom:** With two such shards and two read slots, a third shard exported nothing.
- **Cause:** A shard waited for its limit of 64 uncommitted requests in the middle of a segment, and held its read slot.
- **Fix:** It waits only while it has no slot. The requests above the limit join the next checkpoint, which commits after all of them. A delivered request
  holds only its refusals, so memory stays bounded by one segment's traces.
- **Test:** `TestShardWithUncommittedRequestsHoldsNoReadSlot`, `TestShardWithUncommittedRequestsHoldsNoReadSlotInALargeSegment`.
- **Cost:** A failover can also repeat the rest of one segment.
- **Failed attempt:** A reserve of 16 requests left the bug for segments above 48 MiB.
