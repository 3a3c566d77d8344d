# Raft: threading, log layout and failover time

All timings are from a shared machine: three replicas in one process, loopback sockets, logs on tmpfs, `GOMAXPROCS=4`.

## Threading and log layout

A goroutine wake-up costs 5 to 20 µs here, and an fsync on a throttled disk can outlast an election timeout. So the replica uses
`RawNode` with asynchronous storage writes under one mutex, and whoever has an input steps it. `raft.Node` would add channel hops to every step.
It was not built, so there is no figure for it.

The log is one file that starts with a snapshot and is replaced by a rename. Segment files with a separate snapshot file were rejected on paper:
a crash between storing a leader's snapshot and dropping the diverged entries leaves a state that needs its own recovery rule.

A failed fsync is retried by writing the same bytes again, since Linux marks the pages clean. Exiting instead would take down all shards of the node,
and the next process would read the unsynced record from the page cache. For that reason a start also rewrites the last record.

## Failover

Time from the fault until a new leader accepts proposals, in ms, as median / maximum of 30 groups. The 80 ms round trip came from a delaying TCP relay.
"Stopped" closes the leader's sockets; "silent" drops its messages.

| Design | Stopped | Silent | Stopped, 80 ms | Silent, 80 ms |
|---|---|---|---|---|
| Raft's random timeout, 500 to 1,000 ms | 623 / 1,289 | | 1,053 / 2,359 | |
| Plus a campaign when the leader's stream closes | 40 / 44 | 569 / 832 | 460 / 623 | 909 / 1,728 |
| Plus a fixed 640 ms timeout, followers 120 ms apart (chosen) | 39 / 50 | 659 / 664 | 442 / 1,007 | 911 / 1,119 |

Pre-vote makes the early campaign harmless: a follower that still hears the leader refuses it. The fixed order costs 90 ms at the median for a silent leader,
but tolerates a stall that is 140 ms longer and shortens the tail, which looked like split votes. The worst stopped case at 80 ms got slower; the cause was not examined.

No term changed in 2 s of idle time in any of the 180 groups of the last row. A `storm.yaml` run with all 131 processes confined to three saturated cores
lasted 95 s with no election, although three streams timed out and were redialed. That run was far past capacity and failed its own check.

## Messages per entry

Raft follows each commit with an empty append, which the follower answers: 8 messages per entry instead of 4. The leader now holds that append until the next
entry, tick or follower read. CPU per entry, summed over the three replicas, in three alternating runs:

| Load | Sent at once | Deferred |
|---|---|---|
| 2 KB every 2 ms | 1,482, 1,522, 1,425 µs | 1,311, 1,287, 1,288 µs |
| 100 B, one at a time with no pause | 438, 329, 398 µs | 477, 405, 428 µs |
| 1 MiB, one at a time | 9.2, 9.1, 9.3 ms | 9.1, 8.7, 9.1 ms |

The guess was a saving of a third or more. It is 12% under paced load. With no pause it is a loss, and commit latency rose from about 175 to 220 µs,
probably because the empty append already shared a write with the next entry. Shards propose batches at intervals, so the deferral stays.
The cost is per entry far more than per byte, so batching in the caller matters more than anything in this layer.

The held append was still sent at each tick of 20 ms. It is now dropped once the follower has acknowledged every entry, because the next heartbeat
carries the commit index. A follower thus applies an entry up to 100 ms after its commit, or at once for a read. This was not timed alone.

## Scale

With 100 coordinators and 200 shards in one process (`GOMAXPROCS=6`), creating the cluster and committing to every shard took 1.7 s.
Registering 4,000 hosts from every node at once reached all 100 caches in 0.94 s, and no shard had a second election. One run.
