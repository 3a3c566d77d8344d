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
minutes. A node takes the median over its paths, and is slow if that is 15 ms and four times what its peers report for
themselves. The node decides alone and announces the result, so there is no vote, and all parts of the cluster act on one verdict.

**Wrong first version.** It decided in a single interval. When all nodes became overloaded at once, each compared its new delay with
its peers' old reports, and half of the nodes in the unit test called themselves slow. The verdict now needs four intervals in a row.

**Flapping.** A node whose bandwidth is low looks healthy once its work is gone. It stays slow for 5 s after the last evidence, and that
time doubles up to 160 s with each relapse. In the unit test such a node gets its work back 7 times in 10 minutes.
