# Batching and the agent transport

## Problem

At the tag `baseline` (`1ebb676`), `storm.yaml` passed at 60,000 and at 70,000 triggers/s on 25 cores for agents and
coordinators. An ordinary agent woke about 550 times per second. The pin code took 2 µs per pin in a benchmark and
11 µs in a real agent, probably because each wake-up starts with cold caches. System calls and the scheduler were 45% of
agent CPU.

Past saturation the hot agents failed first. `/proc/PID/schedstat` showed each running 0.29 of the time and waiting
for a CPU 0.70 of it, behind about 70 runnable coordinator threads. Every trace waits for a hot host, so goodput fell
to 26,000/s at 120,000 offered.

## Changes

Storms of 12 to 14 s on a shared 32-core machine, one run each unless noted. Each row includes the rows above it.
The first five started with cold buffers.

| Change | Offered/s | Result |
|---|---|---|
| None: one frame per 4 ms | 120,000 | 26,398/s |
| One frame per 16 ms, scaled by each connection's rate | 120,000 | 30,504/s |
| Five processors and `GOGC=300` per coordinator | 120,000 | 28,432/s; coordinators from 8.4 to 5.6 cores |
| All senders flush at the receiving host's phase; the library batches triggers; raw socket calls in the coordinator | 120,000 | 58,210/s |
| Nodes at the generator's priority instead of nice 10 (a simulator setting) | 120,000 | 78,285/s |
| Warm buffers, as in the full scenario | 100,000 | All complete; agents 9.6 cores, coordinators 9.4 |
| Evict stored spans early ([full-size-traces.md](full-size-traces.md)) | 125,000 | All complete; hot history from 3.3 to 5.1 s |
| Prefetching in the engine ([traversal-cache-misses.md](traversal-cache-misses.md)) | 100,000 | Event loop from 51% to 32% of coordinator CPU |
| One Raft proposal per 20 ms instead of 4, one segment per 40 ms instead of 20 (two alternating pairs) | 100,000 | Coordinators from 8.5 and 8.1 cores to 7.5 and 7.3; pin p99 from 125 to 141 ms |

A longer interval by itself gained little. That was the wrong guess: under overload the pin rate per connection falls,
so a rate-scaled interval switches itself off, and three coordinators, the service and the timer still woke the agent
separately. An earlier fixed change from 4 to 10 ms on a dedicated machine gave a median of 62,003/s (50,064 to 66,128)
against 49,872/s (34,776 to 56,415).

Thresholds of 250 messages/s and 50 trigger writes/s were too low. Hot hosts crossed them in normal traffic, and the pin
p99 of wide traces in `wide-fanout.yaml` rose to 120 ms. They are now 500 and 90.

## Frames against gRPC streams

Commit `a4104da` carries the same frames, with the same batching, on one gRPC stream per connection with a raw codec and
fixed windows. `2f0ba79` removes it. Three alternating pairs at 30,000 triggers/s, where batches are small, on the
shared machine:

| Transport | Agent cores | Coordinator cores |
|---|---|---|
| Frames on TCP (kept) | 5.6, 5.7, 7.7 | 6.0, 4.6, 5.8 |
| gRPC stream | 7.8, 8.4, 8.9 | 6.5, 6.8, 7.2 |

gRPC cost 24%, 48% and 19% more in total. Its first run was invalid because the generator was late. It adds a goroutine
handoff in each direction, and Retrace needs none of its multiplexing.

Messages use a small varint codec instead of generated protobuf, so that a report decodes in place: 216 ns to encode and
decode one, with no allocation. Generated code was not measured.

## What binds at 200,000/s

Past saturation about 5 of 32 cores were unaccounted for while threads waited for one. A coordinator ran 3.4 cores and
waited 2.9; a hot agent ran 0.48 and waited 0.33. The event loops are 37% of a coordinator, so each of the six runs about 0.6
of the time, and probably waits for the rest. Peaks of 17 s at 201,000/s, at `79987e3` on a dedicated machine, in this order:

| Shards | `GOMAXPROCS` set for 33% utilization | For 60% (kept) | Stolen, s |
|---|---|---|---|
| 6 | 182,615/s, 172,646/s | 185,181/s, 178,502/s | 6 to 10 |
| 12 | All complete | All complete | 1 |

Twelve shards took about 1.4 more coordinator cores, at a tenth more goodput, and their runs also had less stolen time. The
default stays 6, because `full-size-traces.yaml` has no CPU to spare. It was not run with 12.

## The cost of 24 shards on three nodes

Each shard had its own 40 ms between segments and its own phase for proposals. `storm.yaml` with 32 hosts at 28,400/s for 16 s, on five
machines with 8 cores, took these CPU seconds in the coordinators:

| Build | Median | Range |
|---|---|---|
| `a31326f`, 6 shards | 44.3 | 42.4 to 47.3 |
| 6 shards | 50.8 | 44.7 to 54.6 |
| 24 shards | 67.7 | 65.7 to 72.5 |
| 24 shards, with 20 ms between segments for each shard that the node leads (kept) | 64.1 | 61.2 to 67.4 |

The guess that segments were most of the cost was wrong. One phase for all proposals of a node was kept too, but not measured alone.
A default of 12 shards passed 170,000/s with 16% less CPU than 24 in one pair of runs, but leaves half of 24 coordinators idle.

Three more changes were kept with no figure of their own: periodic feed batches share a frame, the shards of a node share admission's fixed allowances,
and a small agent pools requests of up to 2 MiB. A comparison of the first two on 8-core machines varied more between machines than between builds:
17,124 and 45,354 traces/s with them, and 27,490 and 31,289 without. The third followed a profile with 21% of agent CPU in reading request bodies.
