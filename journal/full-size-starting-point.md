# Where the time went at full size before the new core

Four runs of `f4a6daf` are the starting point of the redesign. Each was made once, was valid and had no violation.

There were 4,000 agents on 100 machines of 5 or 6 cores, and coordinators of 8 cores, with default settings, TLS and real disks. No machine was
selected, and their speeds differ by up to a factor of 2. The network was an overlay in user space that cost each coordinator a further 0.5 core.
These runs predate `retrace-sim fleet`, so a machine's counters cover 10 s of the storm, and the spread over machines is that of latencies and refusals,
not of finish times. Stock SDKs exported every 200 ms.

| Run | Scenario | Offered/s | Trace | Coordinators |
|---|---|---|---|---|
| A | `fleet-production.yaml` | 60,000 | 9 KB | 21 |
| B | A with 10 slow agents, a host that crashes at 35 s and a coordinator that restarts at 52 s | 60,000 | 9 KB | 21 |
| C | A for 30 s, with no upgrades or retirements | 120,000 | 9 KB | 21 |
| D | `fleet-brief.yaml` | 60,000 | 106 KB | 42 |

## Results

| | A | B | C | D |
|---|---|---|---|---|
| Storm name, refused | 1.4% | 0.3% | 20.5% | 0.9% |
| Whole | 98.6% | 99.7% | 79.1% | 99.1% |
| **Complete** | **98.6%** | **33.2%** | **35.9%** | **99.1%** |
| Triggers that were neither accepted nor refused | 33,796 | 10,116 | 4,278 | 5,455 |
| Seconds until pinned, p50 / p99 | 0.29 / 0.91 | 0.30 / 2.6 | 0.40 / 4.3 | 0.22 / 1.6 |
| Until answered, on the median shard, rounded up by at most 26% | 2.1 / 6.4 | 2.1 / 5.2 | 4.1 / 6.4 | 2.1 / 5.2 |
| Until stored | 1.8 / 8.0 | 2.1 / 7.9 | 4.0 / 9.5 | 1.9 / 5.3 |
| Until a status | 7.6 / 12.2 | 7.7 / 19.3 | 8.2 / 12.7 | 7.6 / 10.6 |
| A host's mean pin time in ms: half / 90% / last | 251 / 270 / 373 | 250 / 275 / 933 | 338 / 378 / 1,511 | 171 / 212 / 942 |
| A shard's refused share: half / 90% / last | 0 / 0 / 33% | 0 / 1% / 5% | 18% / 35% / 78% | 0 / 5% / 10% |
| Cores of the median coordinator in Retrace | 1.6 | 1.7 | 2.5 | 1.7 |
| **Idle** | **4.4** | **4.5** | **3.2** | **4.2** |
| Stolen; waiting for the disk | 0.4; 0.1 | 0.2; 0.1 | 0.4; 0.2 | 0.5; 0.2 |
| Its MB/s received; sent; written | 131; 152; 61 | 134; 161; 63 | 210; 246; 102 | 135; 141; 67 |
| Cores of all coordinators; of all agents | 39; 78 | 35; 85 | 52; 98 | 74; 136 |

## Limits

These are estimates from unit costs, not measurements.

| Coordinator CPU for a trace of 9 KB | µs |
|---|---|
| 22 reports | 33 |
| TLS and the kernel, at 1 ns per byte | 53 |
| Compression, erasure coding and the write | 25 |
| The feed | 12 |
| Raft and the index | 10 |
| Sum, rounded up | 140 |

A spent 659 µs, which is **4.7 times** that. The same count gives about 250 µs for 100 KB, and D spent 1,238 µs, or **5 times** as much.
With shorter timers, a storm on one machine had its answers after 0.24 s, against 2 s here. No status can come before the export wait of 6 s.

## What the machines did

The coordinators mostly waited, and refused triggers with half of their cores idle. So the remedy is a change in how they coordinate, before any saving of CPU.

In A, event loops were 29% of a coordinator's profile and system calls 18%. The feed was 1.2 GB/s, or 36% of what the coordinators sent.
A trace had two revisions, and writing a segment took 53 ms.

## Why the last were last

| Run | Cause | Evidence |
|---|---|---|
| A | A slower machine | One coordinator had 89% of the refusals. Other tenants took 2.6 of its cores, 2.1 were still idle, and it kept all its shards. |
| B | A fault | From 6 s before the crash of one host, no trace was `complete`. 2,495,029 whole traces listed that host, and 71 lacked a span. |
| C | More work | One hot host fell behind and dropped input, which marked 1,694,976 whole traces. Its 64 MB held 1 s of history and its generator was late, so this is harsher than a real host. |
| D | Waiting | Most refusals fell in the first 13 s of the storm, while admission was still raising its rate. Five coordinators had 96% of them. |
