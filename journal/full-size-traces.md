# Full-size traces: the cost per byte

**Problem.** The target is 12,000 traces of 100 KB per second on 11 cores, at 0.8 CPU-s per 1,000. That is 40 µs per
5 KB visit for everything. The first run took 1.31 CPU-s and saturated at 7,800/s.

**Roofline** per trace, from the unit costs in [docs/performance.md](../docs/performance.md#rooflines): 0.33 ms.

Runs of 10 s at 8,000 to 9,000/s on a shared machine, one each:

| Change | Agent cores | Coordinator cores | CPU-s per 1,000 |
|---|---|---|---|
| None (saturated) | 7.0 | 3.2 | 1.31 |
| The ring drops, instead of compressing, spans that a revision already holds | 5.1 | 4.2 | 1.16 |
| The same without recompression in the store (not kept: it stores 35% more) | 5.1 | 4.1 | 1.16 |
| Prefetching in the engine, at 9,000/s | 4.9 | 4.2 | 1.02 |

**What binds** is CPU. A coordinator's profile is socket calls 22%, traversal 22%, recompression 14% and writes to tmpfs
13%. An agent's is ingest 36%, compression of the pin 17% and system calls 9%.

Saturation is abrupt. A 64 MB buffer keeps about 0.4 s of this traffic uncompressed. Once pins arrive later than that, each
decodes a 32 KB block and its spans have been compressed for nothing, so agents need 7.6 cores instead of 5 and goodput
settles near 8,500/s.

Compressing only at the coordinator was not built. It would save about 4% on paper and triple the network bytes.

## Removing the abrupt saturation

`perf annotate` showed two things that a flat profile hides. About a tenth of an agent's time was store-forwarding stalls:
Go copies a structure of more than four fields with 16-byte loads, which wait if its fields were just written one by one.
A `for reader := ...; ; {` loop does that on each iteration too. And sealing copied the spans of stored traces into the
block before it discarded them.

Two builds ran at the same time on the same cores of the shared machine, once each, with few hosts at the real load per
host. Cells are agent cores, before and after. Differences under 4% are within the noise. "Late pins" is 5 KB visits at
10,000/s per host, pinned after they were compressed.

| Change | Full size | Storm | Late pins | 50 MB/s, no pins (4 agents) |
|---|---|---|---|---|
| Structures built in place; an inlined trace ID hash; no division per record; firmly pinned spans are not sealed; 8 KiB blocks while pins decode; freeing reads no header | 1.79, 1.76 | 2.04, 1.91 | 1.49, 1.25 | 0.55, 0.53 |
| No loop variable copies; pin slots prefetched at ingest | 1.89, 1.89 | 2.40, 2.33 | | |
| The same, and no allocation per received message (nested iterators had introduced three) | 1.96, 1.92 | 2.14, 1.98 | | |
| XXH3 instead of CRC-32C in the arena and the paged logs; payloads prefetched again while a pin reads | 1.77, 1.73 | 1.90, 1.90 | | |
| All of these against the starting commit, with other work on the agent in between | 1.87, 1.70 | 2.03, 1.75 | 1.45, 1.16 | 0.55, 0.51 |

The changes within a row were not measured one by one. In the first row only the new build was being profiled, which cost
its coordinators 4%. Small blocks cost a host with late pins 7% of its history. Blocks now omit each span's trace ID, and
1 GB holds 67.0 s of `attributes` and 17.0 s of `random` in `BenchmarkIngest`, up from 65.8 and 16.4.

On the coordinator, segments now gather span data when they are sealed, and pins and releases go to each connection once
per batch. Together they took 16% off the single-threaded event loop with full-size traces and 6% in the storm, but only
1 to 2% off the process. The guess that the connection lock was the cost was wrong: it only waited for earlier cache misses.

The gain in CPU is small, but it moved the point of collapse. On a dedicated machine, 20 s at 12,070/s on 11 cores, alternately:

| Build | Goodput/s | Agent cores | CPU-s per 1,000 |
|---|---|---|---|
| `87fff56` | 8,741, 9,454 | 8.5, 8.5 | 1.28, 1.17 |
| `0370551`, the first row above | All, all | 6.2, 5.7 | 0.84, 0.79 |

On another such machine, a batch period of 28 ms instead of 20 gave 0.81 and 0.80 CPU-s against 0.82 and 0.86, and a pin
p50 of 120 ms against 100. It was not kept, because each level of a deep trace waits for a period.

Prefetching is 10% of a coordinator in the storm. Prefetching only the last three edges of a trace changed nothing (2.31
and 2.32 cores).

## Matches were compressed twice again

Compaction discarded the spans of a firm pin only if a leader had requested it, because a false match of the feed is deleted. Once nearly
every pin was a match, and its release came after the recent log had wrapped, the ring compressed all spans again. With the copy into the
block and the decoding for late pins, that was 20% of the agents in one profile at 9,000/s and 6% in a quieter one.

Now compaction discards the spans of a match too. If the match is false and its spans are gone, its pin becomes provisional, and lasts
until the ring would have evicted them. So a false match still costs no history. Writing the spans back was rejected, because the pin's
copy is redacted. Storing the pin's block in the ring would have changed the format.

| Agents, µs per trace | Before | After |
|---|---|---|
| This change, at 9,000/s on 16 cores, both builds at once | 634, 612, 618 | 582, 591, 596 |
| The [faster encoder](field-codec.md#offsets-instead-of-slices) and the [key cache](agent-cpu.md#the-feeds-lookups), likewise, once | 545 | 519 |
| All three, at 14,000/s on 11 cores, alternately | 514, 494, 497 | 401, 372, 377 |

In the last row both builds completed every trace, and the whole cluster took 0.68 to 0.70 CPU-s per 1,000 before and 0.55 to 0.60 after.
The gain grows with the rate, because the recent log then wraps sooner. The target of 0.42 is still missed.
