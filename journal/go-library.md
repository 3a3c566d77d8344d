# Cost of a span in the Go library

## Problem

Start, 8 attributes and end should cost 5 times less than in the stock SDK without an exporter, and 50 times less than with OTLP export, in at most one allocation.

## Design

- A span is encoded while it is recorded, into a pooled builder. There is no attribute slice, no map for duplicates and no snapshot.
- The span is also its own `context.Context`, and the first span of a visit is allocated together with the visit. That is the one allocation.
- `trace.NewSpanStartConfig` copies the attributes of `WithAttributes`. The tracer reads that option's slice in place, after it has checked the option's type once.

Two ways to remove the last allocation were rejected without being built. A pooled span can be reached through a context that outlives it, so it would attach children to another request. Allocating spans in slabs lets one long-lived span retain the contexts of its neighbors, transitively.

## Roofline

From a CPU profile at 750 ns per span (shared machine, one thread):

| Unavoidable under the OpenTelemetry API | ns |
|---|---|
| Two clock readings | 81 |
| One allocation | 102 |
| Mutexes of the span and the lane | 54 |
| Copying the span into the lane | 33 |
| Sum, before any encoding | 270 |

The stock SDK took 1,260 to 2,250 ns in the same setting, so a fifth of it is 250 to 450 ns. On one thread the target is at the floor, and the library is about 2 times cheaper. With more threads the stock SDK also pays for concurrent collection of its 1,040 bytes per span, and the ratio in process CPU is higher.

## Changes, one at a time

User CPU per span in ns, for the process that also drains the queue: `BenchmarkSpan/retrace`, `-cpu 2`, 7 alternating runs, shared machine at a load average of 170.

| Version | Median | Range | Gain alone |
|---|---|---|---|
| First version | 1,141 | 1,053 to 1,226 | |
| One monotonic reading per timestamp, in place of `time.Now` | 1,123 | 896 to 1,201 | 2% |
| Prefetch the lane 2 KiB ahead; no division per record | 1,066 | 985 to 1,182 | 5% |
| Fixed-size encoder for scalar attributes; key hashes in place of key strings | 940 | 849 to 1,044 | 12% |
| The reader scans trace IDs for the buffer's prefetch (the agent's cost) | 995 | 880 to 1,048 | |
| Span object of 64 bytes in place of 96 | 982 | 910 to 1,093 | 1% |

Only the total exceeds the noise: the ranges of adjacent steps overlap. The smaller span was expected to save collection time and showed no measurable gain.

A wrong start: the first runs used `-cpu 1`. The in-process reader then ran too rarely, and the profile showed the backlog path, which a service with a separate agent does not normally take.

## Against the stock SDK

`benchmarks/`, `-only library`, before the last change above, shared machine at a load average of 76. Process CPU per span in ns, median of 3:

| Attributes given to | Goroutines | Library | Stock | Stock with OTLP |
|---|---|---|---|---|
| `Start` | 1 | 948 | 6,124 (6.5 times) | 26,182 (28 times) |
| `SetAttributes` | 1 | 1,024 | 4,944 (4.8) | 23,495 (23) |
| `Start` | 32 | 1,574 | 11,153 (7.1) | 32,629 (21) |
| `SetAttributes` | 32 | 2,106 | 10,161 (4.8) | 32,230 (15) |

In elapsed time on one goroutine the ratio to the stock SDK is 3.5 to 3.7. The target of 50 times is missed.

## Triggers

`BenchmarkTrigger` at 30,000 triggers/s: 3.0 to 3.3 µs of CPU per trigger and no allocation, for both ends of the socket and the benchmark's ticker together (shared machine, load average 170).

## A second attempt

`BenchmarkSpanWithoutReader` on the shared machine takes 700 to 850 ns, and its profile is flat: attributes 19%, the two clock
readings 11%, the lane 11%, the allocation 9%. Inline 16-byte copies in place of `memmove` gave a median of 756 ns against 793, in 7
alternating runs with overlapping ranges, and were not kept. A fiftieth of the stock SDK with export is 360 to 450 ns of CPU, or
about 230 ns of elapsed time on one goroutine, which is below the floor above. [docs/host-cost.md](../docs/host-cost.md) has the
figures from a dedicated machine.

## A third attempt

Builds of `BenchmarkSpanWithoutReader` ran at the same time on one core, which repeats within 2%. None of these changed the CPU time by
more than that, so none was kept: an attribute loop on local variables with a byte filter, one atomic counter for references and spans, and
storing `head` without a fence. Removing whole parts shows why. The attributes are 25% of a span, the queue 17% and the clock 12 to 16%,
so the target of 50 times needs more than all three.

## With encrypted breadcrumbs

Three alternating runs against a31326f gave 1,096 to 1,235 ns of CPU per span against 797 to 1,196 (`Start`, one goroutine), on a
machine whose speed drifted by as much. The median ratios to the stock SDK were 4.1 to 5.8 against 4.1 to 6.1, and 18 to 21 against 18
to 22 with export. The profile is unchanged: no function has over 13% of the time, so nothing further was tried.
