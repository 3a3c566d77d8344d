# A coordinator with a slow network

## Problem

In the fleet runs, a tenth of the coordinators refused triggers while the median shard's load was 0.1 ([fleet.md](fleet.md)). Their
networks lost packets or bandwidth. They still answered heartbeats, so they kept their shards and their agents.

## The signal

| Option | Verdict |
|---|---|
| The shard's load | Not built. It is also high when the whole cluster or one agent is the cause, and a move then only adds work. |
| Retransmissions from `TCP_INFO` | Not built. It misses a bandwidth limit with a long queue, and a proxy hides it. |
| A probe on its own connection | Not built. A fair queue would let it pass the span data. |
| **A probe on each link, in place of its keepalive** | Built. It waits in the same queues as span data. A cluster of three now has links for this alone. |

An absolute threshold would call a site at 80 ms slow, so each path is compared with its own lowest round trip of the last 5 to 10
minutes. A node takes the median over its paths, and is slow if that is 50 ms and four times what its peers report for
themselves. The node decides alone and announces the result, so there is no vote, and all parts of the cluster act on one verdict.

**Wrong first version.** It decided in a single interval. When all nodes became overloaded at once, each compared its new delay with
its peers' old reports, and half of the nodes in the unit test called themselves slow. The verdict now needs four intervals in a row.

**Wrong second version.** A node stayed slow for only 5 s, doubling with each relapse, and any peer that was not slow took its shards. That passed
with a limited network on one machine. On three real machines with 8 cores, whose overlay network shares the processors, `production.yaml` at
100,000/s made each node slow in turn, with 28 to 45 ms of delay from its own load. Leadership moved every 4 to 8 s, each new leader resumed
150,000 traces, and the cluster collapsed. Near capacity, nodes do not degrade together: one tips first, and its work tips the next.

Four rules came from that. A node with busy processors does not blame its network. A loaded node takes no shard. At most a fifth of the nodes is slow.
A delay that ends as soon as the work is gone holds for 2 to 16 minutes, so such a node gets its work back twice in 10 minutes instead of 7 times.

**Wrong third version.** Leaders still moved as the load rose on a fleet whose machines had idle cores. Utilization is a poor test of
whether a node is busy: the process may have fewer processors than the machine, and one goroutine may be the limit. The node now
measures the time itself. From each round trip it subtracts the time for which the link's reader was handling earlier frames, and four times the
delay of a goroutine in the run queue. It still reports the whole delay to its peers. Otherwise the only idle node among busy ones would stand out.
`TCP_INFO` would leave out this time too, but also the queue in the socket.

With `GOMAXPROCS=1` on a machine of 32 cores, one shard and `storm.yaml` at 52,000/s, the leader called its loopback network slow, at a delay of
127 ms. With the change it did not. One run each.

**Wrong fourth version.** For the 2 s until its links ended, a partition looked like a delay that ends with the work, so the node then led
nothing for 2 minutes ([soak.md](soak.md#mixed-ingest)). A node that then has no link for 1 s now discards that verdict. Nodes that are cut off
together keep a link, so this does not cover them.

## Result

`scenarios/slow-coordinator` limits one of six coordinators to 100 Mbit/s. The node called itself slow after 0.90 s in each of three runs, and had given up its
shards after 1.1 to 1.2 s. No trigger was refused, against 19 to 25% at `a31326f`, whose pin p99 was 11 to 15 s. That comparison includes the smaller span encoding and the erasure coding;
we did not run this mechanism alone. The kernel had no `netem`, so loss was not tested, and added delay only on the simulated network of `test/gateway`.

Pin p99 was at most 742 ms in the first second, 159 ms in the next, and the usual 90 to 94 ms afterwards.

**That result no longer holds.** At `e1868e3`, in three runs of 36 s, the node called itself slow after 2.6 to 2.8 s and gave up its shards after 3.1 to 3.2 s.
Of 107,468 triggers, 2,726, 1,737 and 2,744 were refused as `overloaded`, and 718, 539 and 695 as `unavailable`. Beside builds and other runs, the move took
14 s and 15% were refused. No run had a violation. We did not bisect it; the higher threshold of a busy node is the probable cause.

**Wrong threshold.** It was 15 ms at first. With 6 coordinators and 560 agents on real machines, each run then moved shards for a delay of
17 to 35 ms that had refused nothing. The lower value now only tells whether the fault of a slow node persists.

## The latency peak once a minute

The first guesses were the index merges and the poll for expired hosts, which also ran every 60 s. Sampling the coordinators of `a31326f` each second, with
400 full-size traces/s on 6 shards, showed another cause. At 61 s and 121 s their reads rose from 34 MB to 769 and 1,145 MB, and their processor time doubled.
Every replica of every shard scrubbed a whole 64 MB pack in the same second, because all had started together. The scrub now starts at a random phase and
shares one rate limit for the node. In the same run, the reads then stayed between 21 and 28 MB in every second.
