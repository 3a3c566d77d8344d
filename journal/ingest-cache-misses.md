# Ingest cost: cache misses and the runtime's monitor thread

**Problem.** The target for an agent at 50 MB/s (100,000 spans/s in `host-cost.yaml`) is 0.10 core, or 1 µs per span.
The first buffer took 1.5 µs per span alone, and the whole agent about 0.2 core.

**Roofline** per 517-byte span, measured on the shared machine: MinLZ 383 ns, CRC-32C 43 ns, and 43 ns for each of three
copies (queue, recent log, block). That is 0.56 µs, or 0.056 core, before validation, indexing and wake-ups.

The wrong guess was that a 16 MiB recent log would behave like cache. The mapping has 4 KiB pages (`shmem_enabled` is
`never`), and following a trace's links is a chain of dependent cache and TLB misses. Compression was only a fifth of
the first profile.

## Changes

Shared machine. The versions in one comparison ran at the same time, once unless noted.

| Change | Measure | Before | After |
|---|---|---|---|
| Queue of trace starts instead of a scan for unsealed records | `BenchmarkIngest`, per span | 1,474 ns | 1,506 ns |
| Prefetch 16 traces in turn before sealing (needs that queue) | same | 1,506 ns | 1,470 ns |
| Prefetch 4 KiB past the head of the recent log | same | 1,470 ns | 1,188 ns |
| Prefetch the index for a batch of trace IDs | same, in a quieter period | 770 ns | 784 ns |
| | Cores of a real agent | 0.268 | 0.236 |
| About three times the buckets for 64 MB | `BenchmarkPin/small_500ms`, per batch, twice | 250-280 µs | 207-212 µs |
| Timer slack of 2 ms for the monitor thread | Cores of 3 agents, switched 3 times in one run | 0.674-0.685 | 0.565-0.581 |

The batch prefetch shows nothing in the benchmark, but saves 12% of a real agent. The likely reason is that an agent
sleeps between drains and wakes with cold caches.

The Go runtime's monitor thread was 19% of the agent's samples, nearly all in `nanosleep`. `internal/system/tuning` gives that
thread 1 ms of timer slack. Linux allows this only with `CAP_SYS_NICE`, so an agent without it does not get that gain.

## Result: the target is missed

On a dedicated 32-core machine, three alternating runs of a shortened `host-cost.yaml` (3 hosts, 250 MB each) gave
0.227, 0.204 and 0.193 core per agent at `4d2fa95`. They gave 0.196, 0.181 and 0.191 at `688c88b`, which has the batch
prefetch but not the timer slack. With that too, the full scenario took 0.177 core on the loaded shared machine. Its
profile is MinLZ 28%, prefetch instructions 10%, copies 10%, span validation 9%, and nothing else over 3%.

At ten times the rate the agent saturated one core and the library dropped records. Memory stayed in budget and the
checker found no violation, but the generator was late too, so the run is not a valid measure of the highest rate.
Runs with 48-byte spans, 1 MiB spans and one-span traces were complete. One-span traces leave 35 s of history.

Not tried: huge pages for the mapping, and validating a span when it is pinned instead of when it arrives.

## Eviction, and profile-guided optimization

Reading the headers of evicted fragments was 6% of a whole agent's profile, so eviction now prefetches the summary log 1 KiB ahead.
`BenchmarkIngest/attributes/delayed` in ns per span, 7 rounds with the three builds at the same time, shared machine:

| Build | Best | Median | Worst |
|---|---|---|---|
| Before | 773 | 957 | 1,638 |
| With the prefetch (kept) | 645 | 939 | 1,190 |
| Also `-pgo`, with this benchmark's profile (not kept) | 694 | 791 | 1,236 |

Both differences are within the noise. Validating the library's spans only at pin time was not built: the attribute check is 6% of the
profile, and a malformed span would be counted before it is found.

## Stalls in the queue reader and in validation

`perf annotate` showed waits, not work: 5% in the copy out of the queue, whose lines are in the producer's cache; a fence per
record for `tail`; 11% in validation, where each field's address depended on a loaded length; 6% in copies of structures.

Alternating runs could not resolve 5% on the shared machine. Builds that run at the same time on the same cores can. Cores at
50 MB/s from the library, six periods of 4 s each, shared machine:

| Build | Cores | Kept |
|---|---|---|
| Before | 0.119 to 0.128 | |
| Record headers written in place, XXH3 for CRC-32C ([full-size-traces.md](full-size-traces.md)) | 0.103 to 0.121 | Yes |
| Also: prefetch the next chunk and store `tail` without a fence; validation without calls; XXH3 in rules | 0.096 to 0.107 | Yes |
| That without request histories | 0.088 to 0.102 | No: `last_requests` of a trigger needs them. |
| That with MinLZ super fast | 0.096 to 0.101 | No: it costs history. |

Alone, the queue change gave 2%, 3% and 22% in three periods, and validation fell from 97 to 65 ns per span. For gRPC, a 256 KiB
read buffer, four stream workers and `GOGC=400` each changed 0.16 to 0.20 core by 3% or less in either direction, and were dropped.

On the dedicated machine, three alternating runs gave 0.143 (0.137 to 0.153) before and 0.130 (0.110 to 0.130) after for the library, and
0.227 (0.220 to 0.230) and 0.183 (0.180 to 0.203) for gRPC. The library's target is still missed. There the producer has 32 lanes
and the agent wakes on any of 32 cores; I did not establish whether that explains the higher figure. MinLZ is now 31% of the profile.

## A lightly loaded agent

With the per-host load of `fleet.yaml` before its storm (1.6 MB/s, 24 hosts), an agent takes 0.004 core and 15 context switches a
second. Draining is 72% of that and the scheduler 9%. The guess that timers and wake-ups dominate was wrong, so nothing was changed.
