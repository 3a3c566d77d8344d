# One replica that rebuilds its index fails reads across the cluster

- **Found by:** A run with 85,200 packs on each coordinator. Through a healthy coordinator, 20 of 20 searches and 21 of 100 reads failed after 60 s. One lost `.table` file blocked a read for 34 s while `/readyz` was 200.
- **Cause:** A replica took a request once its Raft log was current, which ended the failover, and then waited for its index. A damaged table discarded its run and all newer ones.
- **Fix:** A replica whose index has been behind for 1 s refuses reads before it takes them, so the circuit breaker of each sender skips it. A read that is already waiting gives up at the same moment. A damaged table is
  replaced alone, from a peer or from the footers, and the search that met it goes elsewhere at once. Readiness and leadership react only to 8 missing packs, because a short stall must move no leader.
- **Rejected:** A timeout for each read. Under overload each retry would wait for a newer catalog, and none might finish. Routing by published readiness is late by one poll, and does not help a read that finds the damage itself.
- **Test:** `TestReplicaThatRebuildsItsIndexIsNotReadyAndFailsNoRead`, `TestLostTableIsRebuiltAlone`.
- **Cost:** If all replicas of a shard rebuild at once, its reads get 503 after 6 s, where they waited for up to 60 s.
