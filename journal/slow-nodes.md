# A slow coordinator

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

## Shares, for a node that is short of CPU

The verdict above is all or nothing, and by design ignores a node's own overload. So a coordinator on a slower machine kept its four shards and
its agents. In one fleet run it caused 89% of the refusals.

| Option | Verdict |
|---|---|
| The metadata leader assigns weights | Not built. It needs a quorum and a commit during the incident, and the slow node may be that leader. |
| Each node estimates its capacity as work per CPU second | Not built. Follower work does not shrink with the share, so each step lowers the estimate and the node ends with nothing. |
| A node that is behind compares its rate per shard with its peers' | Built, and removed: see the third version below. |
| **A node that is behind and out of processor time compares its utilization with its peers'** | Built, as package `shedding`. Hashing offers all nodes the same work. It sees no slower node while all are saturated. |

The share applies to all three kinds of work. The node leads that many of its preferred shards. Its routing carries the share, and each agent compares it with
a random threshold of its connection. Each leader uses it as an upper bound of the node's share of fragments ([store-slow-node.md](store-slow-node.md)).

The runs below have six coordinators, 24 shards and 12 or 24 agents on 3 cores, one run each. For CPU, one coordinator shares a core with a busy loop of higher priority.
For the link, its traffic passes a relay between two TUN devices with a drop-tail queue of 100 ms, because the kernel had no `netem`.

**Wrong first version: behind meant deferring.** With 3 to 6% of a core, the node still collected its whole rate, in larger batches. It deferred nothing,
but as a gateway it raised pin p99 of all shards from 0.2 s to between 0.8 and 1.4 s. Slow answers and the wait for a processor now also count as being behind.

**Wrong second version: utilization ends at 1.** With peers 70% busy, the speed of that node was 0.7, so it still shed nothing. A node that waits
for a processor now counts as 1.25. A comparison of the waits themselves was rejected: near capacity one node tips first, and would tip the next.

**Wrong third version: the speed included the rate per shard.** That worked on one machine. With 100 KB traces on nine real coordinators, two of which had 45 to 50% steal, eight
nodes shed, 27 leaderships moved, and one node ended with ten shards. The credit window belongs to the node, so each inherited shard lowered the rate per shard, and congestion
scattered the rates from 23 to 640 per second. The utilizations were clear: 0.45 to 0.7 on the healthy nodes, and mostly 1.25 on those two. They are now the only evidence,
and at most a fifth of the nodes shed. In three later fleet runs two nodes, none and two shed, each while it waited for a processor. The second row below is from the version with rates.

| One node with about a tenth of a shared core, 1,000 traces/s | Pin p50; p99 | Answer p50; p99 | Answers with `stored: false` |
|---|---|---|---|
| Before | 202; 1,620 ms | 659; 4,065 ms | 1,544 |
| It sheds to 0.37 after 7 s, and stays there | 136; 1,153 ms | 334; 2,618 ms | 444 |
| By utilization alone: it sheds to 0.58 after 4 s (a run of 30 s, not 36, on later code) | 147; 743 ms | 369; 1,901 ms | 462 |

The first two runs refused 30 triggers, and the third none. At this rate a follower's fixed work is most of the node's load, and that is not shed.

### The slow link again

| 20 Mbit/s, 2% loss and 20 ms at 2,600 traces/s | Verdict after | Refused | Pin p99 | Stored p99 |
|---|---|---|---|---|
| Before | 0.9 s | 52 | 1,274 ms | 7,261 ms |
| With shares, and utilization measured on the allowed processors | 3.3 s | 35 | 2,144 ms | 6,703 ms |
| And a saturated node is slow from 250 ms | 1.1 s | 0 | 1,064 ms | 3,072 ms |

Three further faults showed. A loaded peer refused every shard of the slow node, and in a storm all peers are loaded; it now compares rates. A read asked a random
replica, so checking 78,000 traces through the cluster had not ended after 80 s while the link stayed slow. And the peers forgot the verdict whenever congestion ended a link.

In a collapse of nine real coordinators, leadership also returned to a node with 50% steal 2 s after each election that it had lost, and each change repeated the feed.
A node that loses leadership in two episodes now gets none back for 10 to 160 s. Steal counts as utilization. Neither was measured alone.

What still stands in the way: the transfer itself crosses the congested link, so the slow node's shards pause for about 3 s. The node also stays a follower, so its link
stays full of packs, and a shard whose second follower fails commits at that link's pace. Moving replicas would end both, and would copy the shard.

## The latency peak once a minute

The first guesses were the index merges and the poll for expired hosts, which also ran every 60 s. Sampling the coordinators of `a31326f` each second, with
400 full-size traces/s on 6 shards, showed another cause. At 61 s and 121 s their reads rose from 34 MB to 769 and 1,145 MB, and their processor time doubled.
Every replica of every shard scrubbed a whole 64 MB pack in the same second, because all had started together. The scrub now starts at a random phase and
shares one rate limit for the node. In the same run, the reads then stayed between 21 and 28 MB in every second.
