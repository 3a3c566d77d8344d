# The shard count

## The default

The count was fixed when a cluster was created. With two shards for each coordinator, a cluster that began with three had six, and its seventh coordinator led nothing.

| Option | Verdict |
|---|---|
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

## Doubling it

A pilot of three coordinators had 12 shards for ever, and so at most 12 leaders. A shard is the hash of the ID modulo the count, so doubling gives each
shard one child. The hard part is the trace that spans the split: it is pending or deferred, gets a late span or a second trigger, or is being exported.

| Option | Verdict |
|---|---|
| The child starts empty, and reads fall back to the parent | Not built. A late span then continues a history in another shard, so search, export and backup must merge two, and each new segment needs a lookup in the parent. Worse, the parent's watermark does not wait for a report that the child holds, so an old trace could be `complete` while a span of it is unstored. |
| The same, and a trace moves when it is touched | Not built. It has the same watermark fault, and needs a transaction across two logs for each trace. |
| Old traces stay with the parent, also for late spans | Not built. An agent would have to know which traces are old. |
| Backup and restore into a new cluster | It exists, moves all data and is not online. |
| **The child is a clone: the same state, and hard links to the same files** | Built. Each of the two hides the other's traces, as it hides deleted ones. |

A clone continues exactly as a new leader does, with the parent's feed positions, terms, clock, coverage log and store positions. So collection, status and the feed
needed no change. The agent copies the parent's position to the child. Keys of the sibling in a replayed feed are false matches, which agents already drop.

**All shards split at once.** A count for each shard would reach every user of the hash. With one count, a connection routes by the count with which it was opened,
and ends when that changes. A leader starts its collector only when its hub has no connection with the old count, and each request between coordinators names its count.

**Two phases, decided by the next topology.** A fence that could not be undone would stop the cluster for as long as one node is down. The split is committed if the next topology
lists it, so any node aborts it with a topology that changes nothing. Requiring every node up to the commit is what makes the links safe: no holder of a fragment can miss its turn.

| Detail | Reason |
|---|---|
| The fence skips all later commands, and its term never writes again | A store command of that term must not be applied to the parent alone, and segments are numbered within a term. |
| Each node writes the child's Raft log itself, with IDs derived from the attempt | The snapshot need not cross the network, and the child stays closed until the commit. |
| A child's log ID differs from its ancestor's only in the high 12 bits, which the checks of stored bytes ignore | Segments and pieces carry the ID of their writer. |
| A file is copied before it is truncated or trimmed | These are the only changes in place. A purge already replaces the file. |
| Files are linked once before the fence | The fence then lasts for one `lstat` of each file. With 341,000 files per node and one core each it fitted in the limit of 5 s, and with twice that it did not. The inode numbers of a directory listing would save the calls. |

The runs in docs/operations.md used the simulator's checker, with no violation. The second had stock SDKs that export every 3 s, and asynchronous calls.

What stands in the way: S3 has no links, so it needs server-side copies or objects that several shards own. A moved replica copies its sibling's old traces too. And the child's first election
waits for Raft's random timeout. Opening a replica with a week of packs took 0.6 s, so a node now opens eight at a time; that was not timed on enough cores to show a gain.
