# The default shard count

The count is fixed when a cluster is created. With two shards for each coordinator, a cluster that began with three had six, and its seventh coordinator led nothing.

| Option | Verdict |
|---|---|
| Split shards while the cluster runs | Not built. The shard of a trace ID is part of the stored index and of every agent's routing. |
| 48, so that each of 24 nodes leads two | Not measured. It would spread a failed node's work better, and cost a small cluster more. |
| At least 24 from three coordinators | Built, and reverted for its cost. |
| Two for each coordinator | The cheapest at a moderate rate, but a shard has one event loop, and two of them saturate before a node of 8 cores does. |
| **Four for each coordinator** | The default. It costs three nodes 7% more CPU than two. 24 shards would need to cost at most 5% more than 6. |

On three coordinators with one shared disk, the medians of three runs rose from 6 to 24 shards as follows. Coordinator cores went from 0.28 to 0.46 when idle,
from 4.0 to 5.7 at 2,000 triggers/s, and from 7.9 to 9.4 at 60,000. In that storm, peak memory went from 564 to 1,121 MB and pin p99 from 103 to 296 ms. Each shard
batches and syncs on its own, which is the likely cause; we did not profile it. A log that the shards of a node share would be the next thing to try.

With [one clock for each node](node-clock.md), 24 shards still cost 14% more than 6, and 12 cost 7% more. These are alternating runs of `storm.yaml` with
32 hosts on tmpfs, two with 12 shards and three with the others:

| Shards on three coordinators | Cores when idle | Cores at 20,000 triggers/s |
|---|---|---|
| 6 | 0.06 to 0.07 | 1.40 to 1.46 |
| 12 | Not measured | 1.51 to 1.57 |
| 24 | 0.10 to 0.12 | 1.62 to 1.67 |

Pin p99 was 340, 347 and 123 ms with 6 shards, 138 and 150 ms with 12, and 233, 173 and 125 ms with 24. Other work kept the machine at a load average
of 23 to 47, and we did not find the cause of the high values. Two later runs with 6 shards had 118 and 101 ms.

Near capacity the larger count wins. At `dee1383`, offered 130,000/s of `production.yaml` for about 15 s on an otherwise idle machine, 6 shards stored 104,000 to
115,000 traces/s and 12 stored 119,000 to 122,000, in three alternating runs. Seven coordinators with 1,333 hosts at 40,000/s completed 99.899% with 14 shards
and 99.998% with 28, in one run each.
