# One clock for each node

## Problem

Most coordinator CPU was paid per frame, Raft entry and segment. Each stage had its own threshold for batching: 500 messages/s on a
connection, 6,000 forwarded requests/s on a gateway, 1,200 triggers/s for proposals, and a throttled lane for a shard that refused
triggers. A node could stay just under all of them. At 2,000 triggers/s on three coordinators, one wrote its Raft log 24,000 times in a run of 16 s.

## Design

The tick follows the triggers and reports that the node handles in any role. It rises after one window of 100 ms, and falls only after
a second below half of its level's rate.

| Option | Verdict |
|---|---|
| A tick that follows CPU use | Not built. Batching lowers the use, so the tick would oscillate. |
| A continuous function of the rate | Not built. Two nodes would never have the same tick, so a message would wait half a tick at each stage. |
| **Ticks that double, aligned to the wall clock, with one phase for each stage** | Built. A trigger passes gateway, leader, commit and gateway in one tick. |

Triggers and segments of a tick are one Raft proposal, so they share a message and an fsync.

## Results

All runs had three coordinators with 6 shards on tmpfs, took 16 s and were valid. The machine was shared, at a load average of 5 to 150
on 32 cores, so only the differences within a pair say anything. The first table is from before the feed became the main path.

| Three alternating pairs | Coordinator cores before | With the clock | Pin p99 ms before | With the clock |
|---|---|---|---|---|
| `steady.yaml`, 48 hosts, 2,000/s | 4.23, 4.41, 2.48 | 1.96, 2.86, 1.67 | 59, 56, 69 | 84, 79, 166 |
| `storm.yaml`, 32 hosts, 20,000/s | 2.39, 2.58, 2.06 | 1.62, 1.82, 1.73 | 101, 99, 111 | 136, 136, 136 |

The steady run then wrote the Raft log 5,600 times. Each hop of a breadcrumb traversal cost a whole tick, and the median pin latency rose from 12 to
48 ms. With the feed as the main path, one run had 26 ms, a p99 of 55 ms and 1.66 cores.

At `steady.yaml`, the tick of 20 ms rules out a pin p99 of 20 ms. We chose the CPU target over that one, and did not measure a shorter tick there.
The level of 40 ms first began at 50,000 items/s, which `steady.yaml` can keep once it has reached it. It now begins at 80,000.

## Frame buffers

In a storm on 4,000 agents, connections allocated a large share of all bytes, because a backlog regrew one frame of up to 64 MiB. Links also ended with a timeout in
the middle of frames of up to 25 MB, because only a whole frame counted as a sign of life. A queue is now a list of pooled frames of at most 256 KiB, and any byte counts.
Under TLS, the records of a frame take one system call, where each 16 KiB took one. Neither change was timed alone on a fleet.

## A quiet cluster

At 50 triggers/s of `full-size-traces.yaml`, a trace took up to 900 ms to be stored, although it was pinned in 20. Each row adds to the one above. Runs took 5 s on 10 cores.

| Change | Stored, p50 ms | p99 ms |
|---|---|---|
| Before | 52, 79 | 432, 725 |
| An agent's backlog counts from the arrival of the feed. The microseconds of its drain had left each ack just short of its section. | 33, 40 | 389, 892 |
| A fold asks for a section. It had waited for the age of the last ack, which is up to 1 s on a quiet shard. | 52, 48, 40 | 70, 71, 67 |
| The tick starts at 3,000 items/s in place of 1,500; on disk from here on | 24, 25, 26 | 44, 42, 96 |
| Timers of 5 ms in place of 10 | 20, 19, 19 | 29, 28, 28 |

## A tick of 80 ms

One pair each on 32 cores, for 16 s. Every run completed at least 99.999%. The generator's cores show how much the machine's speed differed within a pair.

| | Tick | Cores: agents; coordinators; generator | Coordinator µs per trace | Pin p99, ms |
|---|---|---|---|---|
| `production.yaml`, 130,000/s | 40 ms | 10.2; 8.6; 3.6 | 66 | 384 |
| | 80 ms | 9.1; 8.1; 3.4 | 62 | 400 |
| `fleet-production.yaml` with 400 hosts and 5 coordinators, 21,400/s | 40 ms | 9.0; 6.1; 3.8 | 283 | 252 |
| | 80 ms | 7.3; 5.3; 3.6 | 247 | 284 |

It applies from 160,000 items/s, which is about a coordinator's share of the user's storm on 21 nodes.

It does not pay on a fleet of Go services, so it applies only if some host has an export wait. Two pairs of `storm.yaml` at 205,000/s for 10 s:

| Tick | Cores of agents | Cores of coordinators | Pin p99, ms |
|---|---|---|---|
| 40 ms | 10.2; 10.5 | 7.2; 7.3 | 207; 233 |
| 80 ms | 11.5; 10.5 | 8.0; 7.0 | 758; 321 |
