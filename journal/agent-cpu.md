# An agent's CPU time in a storm

Agents took about half the CPU time of a storm on one machine. All figures are from 8 cores of a heavily shared machine, with 32 hosts
and 3 coordinators: `storm.yaml` at 30,000/s, `production.yaml` at 16,000/s and `full-size-traces.yaml` at 3,000/s, for about 16 s each.

| Share of all agents' samples (`perf`) | Storm | Production | 100 KB |
|---|---|---|---|
| Ingest, with sealing | 34% | 34% | 22% |
| Copying into pins, and their compression | 14% | 14% | 40% |
| Kernel | 20% | 22% | 19% |

Below that the profile is flat and consists of cache misses. An ordinary agent slept about 250 times per second, and woke with cold
caches each time: for its service's triggers, for the timer that wrote them, for frames, and for the timer of updates.

| Change | Its own result |
|---|---|
| The presence lock is probed without the Go scheduler | Not measured alone. An earlier profile had that call and the monitor thread at 6 of 194 µs per trace. |
| After an answered frame of 512 bytes, triggers and updates wait for the next answer, and the frame handler does the timer's work | Sleeps per second: 248, 240, 259 to 175, 200, 172. Agents' CPU time over the generator's: 2.53, 2.50, 2.46 to 2.08, 1.97, 2.01, and coordinators' 2.6, 2.5, 2.7 to 1.8, 1.7, 1.8. Four of those six runs refused triggers for lack of CPU. Four earlier pairs showed from 8% less to 2% more. A trigger can wait one tick longer. |
| A table instead of a map for the field codec's keys | Encoding a 5 KB visit, best of 8: 5.4 to 4.9 µs |
| That, and a pin skips attributes by their length | A whole pin of 5 KB, best of 8: 8.2 to 7.2 µs |
| A plug-in's records prefetch their traces, as spans do | Not measured alone. Storing them was 5% of the production profile. |
| No timer slack for the runtime's monitor thread | That thread's share of the agent rose from 2.5-3.0% to 3.5% in a storm, and from 0.9% to 1.1-1.3% at 50 MB/s over gRPC. It stayed at 1.3-1.5% with the library. That does not pay for guessing a thread's ID. |

## Changes that did not pay

The goal was half the CPU time per trace, and none of these changes was kept. They ran on 6 cores of a shared machine, for 10 s each.

| Scenario | Hosts | Traces/s | Agents, µs per trace |
|---|---|---|---|
| `storm.yaml` | 32 | 30,000 | 49 |
| `production.yaml` without faults | 32 | 20,000 | 71 |
| `full-size-traces.yaml` | 24 | 3,500 | 450 to 500 |

In that storm, ingest is 39% of the samples (compaction 13%), pinning matches 21%, the kernel 11% and the feed's lookups 6%. No function
exceeds 6%. The feed's cost per trace grows with the host count, so these runs understate it. With 100 KB traces the field codec is 37%.

In each comparison, half of the agents ran each build, and a second run swapped the halves. The ratio is the geometric mean of the two
runs. Two copies of one build gave 0.99. Each figure is one such pair, so a difference under about 3% proves little.

| Change | CPU time, as a ratio |
|---|---|
| Profile-guided optimization with profiles of real agents | Storm 1.06 and 1.07; 100 KB 1.01 |
| Compaction prefetches 64 traces instead of 16 | 1.03 |
| Commit "Prefetch feed keys, queued pins and trigger results in larger batches" | 1.01 |
| Commit "Keep breadcrumb entries encoded until a report needs them" | 1.00; with the row above, 0.99 on `production.yaml` |
| No drain before a provisional pin (incorrect; it estimates the gain of deferring triggers to the next frame) | 0.975 |
| Huge pages for the Go heap, which adds about 5 MB | 0.976 |

The wrong guess was that more prefetching would remove the stalls. On this machine a dependent random read of 512 MB takes 240 ns with
huge pages and 440 ns without. Prefetched in batches of 16, 64, 256 and 1,024, it takes 23, 11, 13 and 20 ns. A feed key touches five
cache lines and takes 53 ns in `BenchmarkFeed`, so only a layout with fewer lines can make it cheaper.

## The feed's lookups

On 32 cores with `storm.yaml` at 190,000/s, agents had 27,100 `perf` samples in 4 s, against 21,300 for `a31326f`. One run each, and this
build completed only 137,000/s:

| Samples | `a31326f` | `58b6a33` |
|---|---|---|
| Lookups of feed keys | 0 | 4,330 |
| Ingest, with compaction | 7,150 | 7,990 |
| Pins and their reports | 4,060, and about 1,000 of prefetching | 5,230 with it |
| Releases | 1,010 | 1,650, of which 500 read a state record, mostly from the spill file |
| System calls | 3,090 | 2,930 |

So the feed was three quarters of the difference. A key cost about 20 ns for each of its five cache lines, however they were prefetched.

Below, the builds shared the 120 ordinary hosts of one run, and each figure is from 5 s of samples. Every host receives the same keys.

| Change | Samples of the lookups: `storm.yaml` at 150,000/s | `production.yaml` at 80,000/s | Kept |
|---|---|---|---|
| Recent keys in 512 circular queues, so that insertions share cache lines | 3,410 to 3,060, but arrivals 20 to 340 | 1,600 to 1,570, and 30 to 100 | No |
| Those queues and a separate bitmap of the host's traces, not prefetched at ingest | 3,410 to about 1,540, but ingest 520 more | 1,600 to 680, and 230 more | No |
| **That bitmap in the cache line of the recent keys** (`KeyCache`) | 4,640 to 2,360, of 25,900 | 2,180 to 1,060, of 20,500 | Yes |

Commit "Revert the circular queues of recent keys" removed the first. Loads instead of prefetch instructions were slower in `BenchmarkFeed`
(80 to 106 ns against 39 to 77 on a loaded machine), and so were batches of 16 keys.

A key now touches two lines, and three more only if its bit is set. The bitmap is indexed by the 23 bits of a key that the set of overwritten
traces stores, so it can be rebuilt from that set and the ring, and no stored format changes. It is rebuilt after 524,288 new traces, which
is included above. By calculation it passes 4% of other keys with 300,000 traces, and 15 to 20% when the set is full. The runs were too
short to fill the set, so an old host gains less. The cache takes 2 MiB of heap instead of 1.

Above 128 MB the bitmap is off. The 5 million traces of 1 GB would set half of its bits, and rebuilding would pause the agent. Such a host
is alone on its machine, where 120,000 keys/s cost it about 0.01 core.

| Smaller change, in the same runs | Storm | Production |
|---|---|---|
| Pin deadlines are not swept until the earliest is due | 72 to 1 | 78 to 2 |
| A trigger's outcome does not read the state record of a firm pin | 190 to 166; 226 to 98 in another run | 157 to 50 |

All the changes, with those in [full-size-traces.md](full-size-traces.md#matches-were-compressed-twice-again), were then compared with
`58b6a33` in one pair of runs of 12 s with swapped halves. Ordinary agents took 0.95 times the CPU in that storm (1.02 and 0.88) and 0.96 in
production (0.92 and 1.01). That is less than the rows above suggest, and the storm runs completed only 84 and 94% of their triggers.
Agents remain more expensive than those of `a31326f`.

## A hot agent's heap

With `production.yaml` on 8 hosts, one of them hot, 2 hosts per trace and no faults, a hot 64 MB agent with plug-in input has costs that
ordinary agents lack. One run each:

| Offered | Result | Hot agent |
|---|---|---|
| 60,000/s for 10 s | 7,235 refusals | 0.71 core, 5% of it in the garbage collector's workers; 162 collections |
| The same with commit "Hold pending triggers by pointer, and reuse the spill log's index" (reverted) | 10,012 refusals | 0.80 core, 6%; 118 collections |
| 75,000/s for 20 s | 33,400/s complete; 281,701 traces with `spans_dropped`; 54,813 `unfinished` after a drain of 8 s | 1.2 cores, 25% in those workers and 9% in reads of the spill file; 1,228 collections |

In the last run the map of pending triggers was 8.8 MB of a 23 MB heap profile, and pin slots were 4.2 MB. Frame buffers were half of the
allocated bytes, probably because each collection near the memory limit empties their pool. The reverted commit was not run at that rate.
Its pointers returned once triggers had to wait for storage ([admission.md](admission.md#refusals-in-the-incident)), together with a larger reserve. Neither was then timed alone.

## Not tried

- A provisional pin that does not read the ring. The match reads only later records, so it would save one state record, about 2%.
- Compacting a trace when it is pinned, while its records are cached. Fragments would no longer be in the order of arrival.
- Skipping the lookup of a record's pin when no pin has read the previous record. That is at most 2.5%.
- At 50 MB/s from the library, MinLZ is 35% of the agent, and its faster level costs too much history ([ring-compression.md](ring-compression.md)).
- A service could write its triggers at the phase of the frames, which would save one more wake-up. It does not know the tick.
- grpc-go clears each pooled buffer, which is 1.5% of a gRPC agent. Only an experimental option replaces the pool.

## The input path at 50 MB/s

A profile of `benchmarks/ -only agent` with the Go library: the ring 57% (its compression 29%), the histories of related traces 10 to 15%, validation 11%, and the queue reader about 4%.
With gRPC, grpc-go's reader and writer add 27% of a larger total. So no change to the readers reaches 0.10 core.

The histories missed the cache on each span, in the counter that recognizes a resent one. A prefetch 16 spans ahead lowered the share of `EvaluateSpan` from 12.1 and 10.0% to 7.7 and 9.9%
in two alternating runs. The total, 0.12 to 0.15 core on a shared machine, is too noisy to show that.
