# Cost of an idle or lightly loaded coordinator

## Problem

At the tag `baseline`, `smoke.yaml` at 120 triggers/s took 1.8 cores for three coordinators. When this work began,
GOMAXPROCS already followed the load, and the same scenario took 0.5 cores on 4 CPUs. Three coordinators with no
triggers took 0.14 cores.

The profiles are flat. With no triggers, the Go scheduler has 31% of the samples and socket calls 11%. At 120 triggers/s,
socket calls have 20%, the scheduler 19%, log and segment writes 13%, and the whole traversal loop 7%. CPU time follows
the count of context switches, at about 80 µs of CPU for each on this virtual machine. A quiet cluster batches nothing, so
each trigger pays alone for two Raft commits, three segment writes and its agent messages: about 45 context switches,
with the simulator's reads. That is the price of a median of 7 ms from trigger to readable trace.

## Options

Each variant ran as its own cluster (3 coordinators, 6 shards), all at the same time on 4 CPUs of a shared machine. That
makes each dearer than it is alone. Figures are sums over the coordinators, for three periods of 8 s.

| Variant | Idle: cores | Idle: context switches/s | 120 triggers/s: cores |
|---|---|---|---|
| Before | 0.265, 0.260, 0.252 | 3,100 to 3,500 | 0.695, 0.697, 0.675 |
| A. Leaders tick at multiples of 10 ms, and of 100 ms with no trace | 0.221, 0.210, 0.213 | 2,400 to 2,700 | 0.720, 0.698, 0.704 |
| B. A, and all Raft supervisors wake up together | 0.190, 0.187, 0.173 | 2,200 to 2,300 | 0.695, 0.682, 0.684 |
| B, and the agent's timer slack for the runtime's monitor thread | 0.186, 0.176, 0.177 | 2,200 to 2,500 | |
| B, and all groups send heartbeats on the same tick | 0.200, 0.200, 0.191 | 2,200 to 2,500 | |
| The same, with the Raft tick aligned too | 0.186, 0.181, 0.174 | 2,000 to 2,200 | |
| B, and GOMAXPROCS falls to 1 instead of 2 | 0.147, 0.133, 0.127 | 1,200 to 1,300 | 0.558, 0.547, 0.549 |

## Decision

B is kept: 29% less CPU when idle, and no change under light load.

- Shared heartbeat ticks were expected to halve the writes, and gained nothing. The likely cause is that the stream's
  writer starts on the second processor before the next group has queued its heartbeat.
- One processor saves a further 0.02 to 0.05 cores per coordinator. It is not used, because every fsync would then hold
  the only processor until the runtime takes it back. These runs were on tmpfs and cannot show that cost.

## One wake-up for each heartbeat

Three coordinators and four agents with no trigger, started with `retrace up` on a shared machine. Variants ran at the same time, for
three periods of 5 s. Each row includes those above it.

| Variant | Cores of all three | Context switches/s |
|---|---|---|
| 24 shards | 0.27 to 0.29 | 2,800 to 3,100 |
| 6 shards | 0.18 | 2,000 to 2,100 |
| Five Raft ticks at once, with a heartbeat every 100 ms instead of 80; aligned keepalives; no polling by members of the metadata group | 0.093 to 0.104 | 800 to 1,300 |
| The store's periodic tasks aligned too, every 300 ms instead of 250 | 0.063 to 0.067 | 530 to 630 |
| The same with 24 shards | 0.098 to 0.115 | 570 to 770 |

Aligning heartbeats had gained nothing above. The likely reason is that the tick of 20 ms and the other timers still woke the process.
A replica that has no leader, or has not heard it for 300 ms, still gets each tick on time, so the election timeout is unchanged.
