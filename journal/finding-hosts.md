# Finding the hosts of a request

## Problem

Hop-by-hop traversal costs one round trip for each call on the longest path from the trigger. A broadcast needs two
round trips at any depth, but every agent handles every trigger.

## Options

All three are in commit `ee05d79`; `35283c3` removes two of them.

- **Traversal:** follow breadcrumbs, and broadcast only on doubt.
- **Root hint:** the same, and every report also names the root's host, as if `tracestate` carried it. This was built
  only in the simulated hosts. The library and the agent were not changed, so its cost on every request (17 more header
  bytes per call, 8 more buffer bytes per visit) is calculated, not measured.
- **Broadcast only:** pin the origin and whatever a broadcast finds. Breadcrumbs still prove closure.

## Measurement

`go test ./internal/coordinator/traversal -bench FindingHosts -benchtime 1x -count 3` at `ee05d79`: the production
engine of one shard on a simulated network with fixed delay and no queueing. It handles 2,000 leaf triggers in one
second, with the call trees of `fleet.yaml` (about 20 hosts). Each row has its own seed. Latency is simulated time from
the commit to the last pin. Bytes are encoded messages without span data. The strategies ran one after another, three
times each; only CPU varies between runs.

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

Time in the engine's message handlers per trace at 5 ms, including the simulated network's work that they call (shared
machine, range of three runs): 64-68, 71-75 and 71-86 µs at 128 hosts; 81-86, 84-92 and 114-149 µs at 4,000. Broadcast
only also costs one or two hash probes per trace on every agent: 4,000 to 7,918 at 4,000 hosts, against none.

## Decision

Traversal. Within one region it is the fastest at 4,000 hosts, and sends a fifth of the bytes of a broadcast. Most of
the broadcast's latency is its interval (then 50 ms, and 200 ms at 4,000 hosts); a shorter one costs a reply from every
agent each time.

The root hint lowers p99 by 10 to 26%, less than the halving that we guessed: a random leaf is close to the root, and
the way down to the deepest leaf remains. That does not pay for bytes on the 999 of 1,000 requests that are never
triggered.

Broadcast only wins at 80 ms, by 0.5 to 0.7 s at p99. Against 20 s or more of history that decides no race, so it has
no switch.
