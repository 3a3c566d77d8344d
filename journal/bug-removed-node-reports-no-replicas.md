# D40: a removed node said `holds 0 replicas` while it started

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** An operator who stopped the node at that signal lost the only copy of a shard with `--replicas 1`.

**Cause.** Readiness counted only the replicas that were open.

**Fix.** It also counts those that have files.

**Test.** `TestRemovedNodeCountsTheReplicasThatItHasNotOpened`.

**Cost.** Two `stat` calls per shard in the readiness check of a removed node.

No attempt failed.
