# Finding the hosts of a request

## Problem

Hop-by-hop traversal costs one round trip for each call on the longest path from the trigger. A broadcast needs two
round trips at any depth, but every agent handles every trigger.

## Options

All three are in commit `3332eea`, selected by `RETRACE_HOST_STRATEGY`. `349810f` removes two of them.

- **Traversal:** follow breadcrumbs, and broadcast only on doubt.
- **Root hint** (`root`): the same, and the root's host travels in `tracestate`, the call API, the queue record, the ring
  and the report. A visit omits it when its caller is the root.
- **Broadcast only** (`broadcast`): pin the origin and whatever a broadcast finds. Breadcrumbs still prove closure.

## Real processes

The machines and the 400-host workload are those of `docs/sites.md`. The strategies ran in rotated order, and each
rotation shared one new seed. Cells give the range over all runs. Every run was valid and 100% complete, with no
violation. CPU covers the whole run, ingest included. Bytes are the TCP payload between agents and coordinators in both
directions, including about 5 KB of spans per trace; forwarding between coordinators is not counted.

**Loopback.** `fleet.yaml` with 128 hosts, 3 coordinators, 6 shards, 200 triggers/s for 20 s, no background, no TLS and
tmpfs. Each of nine 8-core machines ran one rotation.

| Strategy | Pin p50 ms | Pin p99 ms | Agent CPU s | Coordinator CPU s | KB per trace |
|---|---|---|---|---|---|
| Traversal | 3.5-6.2 | 22-49 | 21-36 | 23-40 | 12.0-12.7 |
| Root hint | 3.4-6.8 | 21-27 | 22-35 | 25-40 | 12.0-13.0 |
| Broadcast only | 36-43 | 67-81 | 28-49 | 27-41 | 15.3-15.8 |

A first attempt on 4 cores of a shared machine was useless: four of nine runs were invalid because the generator was
late, and p99 varied from 29 to 1,108 ms.

**Three sites.** 400 hosts, 6 coordinators, 200 and then 6,000 triggers/s, three runs each. In the worst 5 ms run of traversal, one
coordinator's machine lost 2 to 3 of its 6 cores to other tenants.

| Round trip | Strategy | Steady p50; p99 ms | Storm p50; p99 ms | Agent CPU s | Coordinator CPU s | KB per trace |
|---|---|---|---|---|---|---|
| 5 ms | Traversal | 57-76; 150-233 | 179-191; 384-416 | 176-182 | 143-149 | 12.4-12.5 |
| 5 ms | Root hint | 59-74; 156-252 | 150-187; 314-488 | 175-180 | 142-151 | 12.6-12.7 |
| 5 ms | Broadcast only | 84-113; 128-198 | 125-144; 179-296 | 234-247 | 152-155 | 15.9-16.0 |
| 80 ms | Traversal | 347; 907-925 | 488-498; 1,023 | 179-180 | 137-144 | 12.4 |
| 80 ms | Root hint | 347-369; 907-944 | 424-441; 889-925 | 187-194 | 134-143 | 12.5-12.6 |
| 80 ms | Broadcast only | 290; 334-340 | 327-334; 399-408 | 238-243 | 144-149 | 16.0 |

The highest latencies at 5 ms are from the first rotation. One coordinator's machine then lost 2 to 3 of its 6 cores to
other tenants, and was replaced afterwards. The simulator passes the root through the call API, so these runs exclude
the header's cost.

**What the root hint costs a request that is never triggered.**

| Cost | Without | With | Method |
|---|---|---|---|
| `tracestate` bytes per call | 60 | 77 | `go test ./sdk -bench Propagation` at `3332eea`: extract, one span, inject |
| Library time per visit, median (range) | 2.6 µs (2.3-3.2) | 2.9 µs (2.4-3.3) | The same, 10 alternating pairs on two machines; slower in 8 |
| Allocated bytes per visit | 720 | 752 | The same |
| Breadcrumb bytes per request, before compression | 1,438 | 1,569 | `summary.AppendEvent` over 10,000 `payment` requests, 20.7 visits each |

## Larger fleets, on a simulated network

Real processes compared the strategies only up to 400 hosts. Commit `ee05d79` (removed in `35283c3`) ran one shard's
engine with fixed delays and no batching, and a root hint that only simulated hosts carried:
`go test ./internal/coordinator/traversal -bench FindingHosts -benchtime 1x -count 3`. Bytes exclude span data.

| Hosts | Round trip | Traversal p50 / p99 ms | Root hint | Broadcast only | Bytes per trace: traversal, root, broadcast |
|---|---|---|---|---|---|
| 128 | 0.2 ms | 0.9 / 2.1 | 0.7 / 1.9 | 25 / 50 | 3,682; 3,836; 4,524 |
| 128 | 5 ms | 23 / 58 | 18 / 43 | 33 / 57 | 3,619; 3,770; 4,456 |
| 128 | 80 ms | 360 / 840 | 360 / 680 | 145 / 170 | 3,590; 3,740; 5,246 |
| 1,000 | 0.2 ms | 0.9 / 2.3 | 0.7 / 1.9 | 24 / 50 | 3,972; 4,138; 8,564 |
| 1,000 | 5 ms | 23 / 53 | 18 / 43 | 32 / 57 | 3,697; 3,852; 8,253 |
| 1,000 | 80 ms | 360 / 840 | 280 / 680 | 146 / 170 | 3,553; 3,702; 12,362 |
| 4,000 | 0.2 ms | 0.9 / 2.1 | 0.9 / 1.9 | 87 / 199 | 3,890; 4,053; 20,624 |
| 4,000 | 5 ms | 23 / 53 | 18 / 48 | 99 / 206 | 3,674; 3,828; 20,391 |
| 4,000 | 80 ms | 360 / 840 | 280 / 760 | 205 / 318 | 3,794; 3,899; 36,522 |

Time in the engine's handlers per trace at 5 ms (shared machine, three runs) was 64-68, 71-75 and 71-86 µs at 128 hosts,
and 81-86, 84-92 and 114-149 µs at 4,000.

## Decision

Traversal, because its cost does not grow with the fleet and it adds nothing to an untriggered request.

**Wrong guess: traversal is the fastest within a region.** That holds on loopback and for the steady median. In a storm
each hop also waits for batches, which the simulated network lacked, and broadcast only about halves p99 even at 5 ms. But
with only 400 hosts it costs 31 to 40% more agent CPU and 28% more bytes, or 9 bytes per host and trace. At 4,000 hosts
and 60,000 triggers/s the fingerprints alone would be 960 MB/s (calculated). It gains at most 0.6 s against 20 s or more
of history, which decides no race, so it has no switch.

**Wrong guess: the root hint halves the latency.** It gains nothing in the steady phase, and 10 to 18% of p99 in a storm
of leaf triggers (it lost 17% in the disturbed rotation). A random leaf is close to the root, and the path down to the
deepest leaf remains. That does not pay for a cost on the 999 of 1,000 requests that are never triggered.

## Hosts behind a partition

One of three sites was cut off for 10 s of a storm. Each row is one run, with the same seed; the second also had the
replaced machine and a slightly later build.

| A trace broadcasts, and leaves the admission backlog, after | Refused as `overloaded` | Incomplete | Complete: all; unaffected |
|---|---|---|---|
| 4 s of a host's silence | 15,188 | 1,274 | 87.9%; 96.3% |
| 1.5 s (`60e03a5`) | 4,129 | 1,203 | 95.5%; 99.2% |

Nine of ten traces waited for a partitioned host, and used up the burst allowance in under 3 s. The remaining refusals
follow the end of the partition, when 48,000 waiting traces resume at once.

**Wrong guess: the broadcast missed reachable hosts.** About 800 traces of the first second lost spans in both runs. The
simulator permutes host names, and the hosts that we took for reachable were in the partitioned site.

**A remote gateway could appear local.** An agent timed each keepalive from its latest heartbeat and kept the minimum.
With two heartbeats in flight, a test measured 0 ms on an 80 ms connection. A keepalive now identifies its heartbeat.
