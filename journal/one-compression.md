# The agent's cost per triggered byte

**Problem.** `full-size-traces.yaml` sustained 13,000 to 15,000 traces of 100 KB per second on 11 cores, and agents took 70% of the CPU.
The target is 3.2 times that: 264 µs per trace, or about 7.5 µs for each visit of 5 KB if coordinators keep their share.

## What happened to a byte

| Step | Before | Now |
|---|---|---|
| Queue to private memory; validation; copy into the recent log; its checksum | 2 copies, 1 scan, 1 hash | The same |
| A pin that finds the visit in the recent log | 2 copies, 1 scan, field codec | Field codec, in place |
| Compaction of an untriggered visit | 1 copy, MinLZ | Field codec in place if that is no larger, else the same |
| A pin after compaction | MinLZ decoding of 8 to 32 KB, 3 copies, 1 scan, field codec | A copy of 1.1 KB if the ring used the field codec, else 2 copies and the rest as before |
| The block of 1.1 KB, from the pin to three replicas | Copied, never decoded | The same |

Redaction, indexed attributes and spans that came over OTLP need each span's bytes, so those pins still copy and scan.

**Roofline** for one visit, from the best times of each step alone: 2.7 µs to scan and copy ten spans, 2.1 µs to encode them, and 2.2 µs to pin,
report and release. That is 7 µs with no system call, breadcrumb or cold cache, so the target is at the limit. An agent now takes 16 to 17 µs,
down from 23 to 27.

## Changes

Builds ran at the same time on different hosts of one simulated cluster, with 8,000 visits/s per host, on a loaded machine. Each row is one run,
so differences under 3% prove little, and only figures within a row compare.

| Change | Its own result | Kept |
|---|---|---|
| AVX2 for short fields, slots kept between blocks, sources encoded once (block version 3) | Agent 29.4 to 22.2 µs per visit. Encoding alone, best of 25: 6.6 to 2.8 µs, and 8.8 to 4.0 for the Go server sample. Blocks grow by 0.2 to 1.2%. | Yes |
| The ring stores a visit as the pin's sequence | A pin after 500 ms: 15.1 to 2.8 µs. History of 1 GB: 61.5 to 67.4 s. | Yes, where it is smaller |
| Encoding in place, and 2 bytes per record that replace the second scan | 21.2 to 20.2 µs, and 18.6 to 18.0. Without triggers at 50 MB/s: 0.117 to 0.112 core. | Yes |
| Shared buffers for spans above 256 KiB | `large-spans.yaml` without hot hosts: 0.31 to 0.20 core per agent, in a run whose generator was late | Yes |
| A triggering host spills blocks instead of state records | `BenchmarkHotHost`: 8.6 and 8.0 to 6.6 and 6.2 µs per trigger | Yes |
| No lookup of a record's pin if no pin has seen the previous record | 17.6 to 18.0 µs | No |
| That, and prefetching 12 matches at a time instead of 64 | 17.6 | No |
| That first change, and compaction at the end of each visit, while its records are cached | 18.1 | No |
| One comparison to validate a string attribute | 0.112 to 0.113 core | No |
| The assembly parses every changed attribute, which saves a mispredicted branch | Encoding 2.9 to 3.1 µs | No |
| Prefetching whole chains of fragments | `BenchmarkHotHost`: 6.6 and 6.2 to 6.5 and 6.3 | No |
| The arena skips gaps that would split a state record | The same: 6.0 to 6.1 | No |

A new format with separate streams for heads and literals was considered first. An estimate of instructions gave it under twice the speed in Go,
and the assembly gives more for the existing grammar, with no second decoder. The assembly has the same output as the Go code, which a test compares.

The wrong guess was that fewer passes over cold records would pay. Removing a pass mostly moves its cache misses to the next one.

### The ring chooses its codec

The field codec always in the ring was better only for generated spans, which resemble each other within a visit. Visits drawn from the three samples of
real SDKs, with new IDs and times, have spans of different kinds, and repeat more between traces:

| Visits of 3 to 30 spans from the samples | MinLZ | Field codec, then MinLZ |
|---|---|---|
| Ratio | 3.2 to 7.7 | From 27% lower to 10% higher |
| Time per span | 0.5 to 1.0 µs | 0.8 to 1.5 µs |

So one block in about a hundred measures MinLZ's ratio, and a visit is encoded only if it does as well. With that rule all 24 cases had MinLZ's ratio.
The traffic of `benchmarks/` stays with MinLZ too, which is 31% of that agent, so its cost at 50 MB/s has not changed.

## Where the time goes

Both commits ran alternately on one 32-core virtual machine, for 10 s at each rate, with nodes on 11 cores. Its speed varied between runs.
The figures for the new code include other changes since `f4a6daf`, such as the merged feed and the new collector.

| Commit | Offered/s: share complete |
|---|---|
| `f4a6daf` | 13,000: 100%. 14,000: 65% and 78%. 15,000: 100% twice. 16,000: 63%. |
| `0a63d164`, `5b53bbc6` | 17,000, 18,000: 100%. 19,000: 84%. 20,000: 89% and 100%. 23,000: 84%. |

That is about **1.3 times**, against a target of 3.2. The best sustained run of each:

| | `f4a6daf` at 15,000/s | `5b53bbc6` at 20,000/s |
|---|---|---|
| Agents; coordinators, µs per trace | 468; 186 | 322; 188 |
| Pin p99 | 321 ms | 308 ms |
| Compression, share of the 11 cores | 23% | 12% |
| Kernel | 16% | 20% |
| Ring and its prefetching | 14% | 20% |
| Queue, validation and rules | 8% | 9% |
| Messages | 8% | 10% |
| Copies and checksums | 7% | 9% |
| Pins | 6% | 6% |
| Go runtime; other; idle | 3%; 3%; 11% | 4%; 4%; 5% |

The categories come from symbol names, and omit about 1%. The processors compute, and no host or shard is a tail: this scenario loads all alike.

**What stands in the way.** No function but the encoder exceeds 6% of an agent. Even agents that cost nothing would leave 188 µs, or 71% of the budget. A
further large gain needs fewer records, such as one per visit, which the clients would have to assemble.

## The whole path, counted again

`full-size-traces.yaml` with 24 hosts at 4,000/s on 4 cores of a loaded machine, from `perf` stacks of one run at `06ffaf85`. Fixed costs weigh more at this rate than at 20,000/s.

| Step | What happens to the bytes | µs per trace |
|---|---|---|
| Queue to ring | 100 KB: 2 copies, 1 validation, 1 checksum | 113 |
| Compaction of records that a pin holds | Only their headers are read | 31 |
| Finding a pin's records | 13 headers for each visit, twice | 26 |
| Field codec | 100 KB to 22 KB | 72 |
| Pin, report and release | 22 KB: 6 copies, 1 checksum | 67 |
| Agents' system calls and scheduler, and the rest | 1 copy | 87 |
| Gateway and leader: sockets and frames | 3 copies in the kernel and 1 outside it, for two thirds of the bytes | 54 |
| Leader's event loop | None | 56 |
| Segment | 1 copy, 2 checksums | 15 |
| Three replicas on tmpfs | 7 copies in the kernel, 2 checksums | 82 |
| Indexes, Raft, the checker's reads, the scheduler and the rest | | 126 |

No step decodes what another has encoded, apart from the span index, and no single step is over a sixth of the whole. The validation, the codec, the three replicas and the kernel's copies between them
take about 210 µs of the target's 260.

| Change | Result | Kept |
|---|---|---|
| A pin prefetches a long span while it encodes the second before it, not all spans of 64 traces at once | The pin path fell from 1.07 to 1.03 times the ingest path of the same run. No change in `BenchmarkPin`, whose records are cached. | Yes |
| A segment examines its blocks after the copy, which prefetches them | The cache misses move to the copy. No measurable gain. | Yes |
| The agent reads its triggers once per 20 ms, for fewer and larger drains | Agents 445 and 411 µs, against 421 and 430 | No |
| Encode a visit as it leaves the queue, with no recent record | Not built. We estimate 100 µs, but only for visits that begin and end within one drain. Others would need a block for each drain, or their own staging log, which is what the recent log is. | |
| `sendfile` from the leader's pack | Not built. About 20 µs, but only without TLS, and the replicas would wait for the leader's write. | |

## Hot hosts and large spans

| Scenario | `f4a6daf` | Now | What binds |
|---|---|---|---|
| `single-hot-host.yaml` | 55,000/s: 100% and 99.6%. 60,000: 83%. | 70,000/s: 100% twice. 78,000: 67%. | The buffer's lock. The agent takes 0.8 core at 70,000/s, with a flat profile. |
| `large-spans.yaml` | 492 MB/s: 100%. 653: 99.7%. 813: 99.0%. | 653: 99.7%. 813: 98.9%. | History. At 813 MB/s a hot host holds 2.3 s of this random payload, and requests last up to 4 s. |

Several cores for one buffer would need partitions by trace ID, each with its own ring, arena and sets. That changes the buffer's format, and was not built ([hot-host.md](hot-host.md)).
