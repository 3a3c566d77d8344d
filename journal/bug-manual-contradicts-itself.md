# A23: the manual contradicts itself in 15 places

- **Found by:** A model that listed the manual's promises and wrote none of the code.
- **Cause:** A limit or an exception was added to one page, and the other pages kept the earlier sentence.
- **Test:** None. Each statement was compared with the code, or with the page that describes it in detail.
- **Cost:** None. No behavior changed.

| Subject | What is true | Changed |
|---|---|---|
| Overwritten spans of an accepted trace | An agent protects a span once the trigger has reached it. A host that lags gets the trigger after the acceptance. `pin_capacity` and `size_limit` are further limits. | guarantees |
| 202 | It follows storage, with the waits that P2 lists. In an S3 outage the answer is 503. | storage |
| An accepted trigger finishes | It needs a majority, and in one case a silent peer. | operations, README |
| 40 s | A repeated trigger no longer extends `collecting`. | By an earlier fix |
| Untriggered spans | A trace that shares a trigger's key reaches the leader's memory. | guarantees, migration |
| 404 after 202 | Expiry, deletion, or a forced recovery that gives up every record. | guarantees, api |
| Listed triggers | One for each name and node; only new names from 512, up to 1,024. | guarantees |
| `storage_lost` | A backup can cause it, and a restore can clear it. | By an earlier fix |
| Repeated exports | Retries, failovers, resends and restores. | guarantees |
| Two disks or a zone | Two disks once all replicas are written. A zone with three or more zones. | guarantees, operations, changelog |
| Takeover without a coordinator | It fails, unless the host has never reached one. | agent, deployment |
| Tokens of an agent | Status and metrics take any token, probes none, and profiles the admin token, which agents lack by default. | agent, api |
| "Only the callee is contacted" | Every agent gets every key. | By an earlier fix |
| `first_finished_at` | A further trigger or a new collection moves it. | api, simulator |
| 8 s or 2.4 s for memory | A request waits 8 s for other requests. The 2.4 s were a separate wait for a garbage collection. | changelog |
