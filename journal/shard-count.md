# The default shard count

The count is fixed when a cluster is created. With two shards for each coordinator, a cluster that began with three had six, and its seventh coordinator led nothing.

| Option | Verdict |
|---|---|
| Split shards while the cluster runs | Not built. The shard of a trace ID is part of the stored index and of every agent's routing. |
| 48, so that each of 24 nodes leads two | Not measured. It would spread a failed node's work better, and cost a small cluster more. |
| **At least 24 from three coordinators** | Built. One or two coordinators, as in a trial, keep two shards each. |

On three coordinators with one shared disk, the medians of three runs rose from 6 to 24 shards as follows. Coordinator cores went from 0.28 to 0.46 when idle,
from 4.0 to 5.7 at 2,000 triggers/s, and from 7.9 to 9.4 at 60,000. In that storm, peak memory went from 564 to 1,121 MB and pin p99 from 103 to 296 ms. Each shard
batches and syncs on its own, which is the likely cause; we did not profile it. A log that the shards of a node share would be the next thing to try.
