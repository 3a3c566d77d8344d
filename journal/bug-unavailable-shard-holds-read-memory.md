# H23: reads that wait for a shard hold memory, so others get 429

**Found by** the fault runs in [fault-testing.md](fault-testing.md).

**How it showed.** Reads on a partitioned coordinator got 429 instead of 503. A quarter to a third of triggers got 503 while one coordinator of five was slow or cut off.

**Cause.** A read reserved its memory and then waited up to 8 s for the shard.

**Fix.** Once no replica of a shard has answered a request, later reads and searches wait for that shard before they reserve. Those that start in the seconds before that still hold memory.

The triggers' 503s and the time for which a slow coordinator keeps its shards are unchanged: 503 is the documented answer of a shard that cannot answer. In one run with one coordinator of five cut off for 20 s, all 60 triggers that were sent to it got 503, and all 420 that were sent to other coordinators or to agents got 202. With that coordinator paused, those 420 got 202 too. So the share is that of the requests that clients send to the failed node. A slow disk was not run again.

**Test.** `TestReadsOfAnUnavailableShardHoldNoMemory`.

**Cost.** One more request for the first reads after a shard has returned. Not measured.
