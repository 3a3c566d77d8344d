# H10: a replica that could not write its index hung its reads and kept leading

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** Reads on the leader got no answer, and a repeated trigger stayed `collecting`.

**Cause.** Readers waited for the index until their timeout, so no other replica was asked. Readiness and leadership ignored the index.

**Fix.** The index creates its directory again. After 3 s of failures at one position, readers get the cause, so the next replica answers. A failed write or corrupt data also makes the node unready,
and a failed write makes it give up its leaderships.

**Test.** `TestReplicaReportsAnIndexThatItCannotWrite`, `TestNodeWithAFailedStoreYieldsLeadership`.

**Cost.** One shard that cannot write its index moves all leaderships of its node.

No attempt failed.
