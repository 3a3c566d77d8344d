# W7: a burst of late spans was only partly collected

- **Found by:** Two models that tested the agent and statuses, and wrote none of the code.
- **Symptom:** 4,000 of 12,000 traces stayed `complete` without their late span.
- **Cause:** A full table of arrivals recorded only a loss interval, which reopens no trace.
- **Fix:** A full table pins its exact matches firmly, and moves the IDs of others to the arena or the spill file. They return as leaders answer, also while one shard has none.
- **Test:** `TestArrivalsBeyondTheTableReachEachShardThatAnswers`.
- **Cost:** 4 bytes of the header that were padding. Speed was not measured.

Delaying ingest was rejected: one shard without a leader would stop the ingest of every host after a storm. The loss interval remains if the arena and the spill file are full too.
