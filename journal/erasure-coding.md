# Erasure coding of span data

**Problem.** With three copies, a 100 KB trace took 75 KB of disk, and the leader sent each byte twice. The copies were also
tied to the voters, so a slow voter could not be avoided.

**Roofline.** To survive the loss of the leader, each byte must leave it once: 22.5 KB per trace. To survive one of three
zones, it must be stored 1.5 times: 33.8 KB. The result is 23.6 KB and 35.3 KB.

## What to code

| Option | Result |
|---|---|
| Replicate, then code sealed packs | Not built. It saves disk space later, but adds network and disk traffic, which is what binds in a storm. |
| Code whole segments | Not built. Indexing, search and status revisions would read over the network, and leaving a slow node would move the offsets of all segments in flight. |
| Replicate pages, and code only large span data | Chosen. It costs one more round of fsync, and three copies of about 1.2 KB per trace. |

A lookup without data got faster by this alone, from 39 to 18 µs. Pieces are contiguous, not interleaved, so span data is
copied once on the leader and a trace is usually read from one node. Blocks that an agent has compressed are not compressed
again. That change was not timed by itself.

## Which code

Per trace of 22.5 KB, summed over all nodes, without the index. These are medians of three runs of
`TMPDIR=/dev/shm go test ./internal/store -run '^$' -bench 'Write|Repair|FullSize'` at `0548e4d`, with all nodes in one process on a
32-core AMD EPYC virtual machine, without TLS.

| | 3 copies | 2 + 1 | 3 + 1 | 4 + 2 | 6 + 2 |
|---|---|---|---|---|---|
| Disk, KB | 68.7 | 35.3 | 31.6 | 35.3 | 31.7 |
| Sent between nodes, KB | 45.8 | 23.6 | 23.6 | 29.1 | 27.3 |
| CPU of a write, 40 traces per segment, µs | 107 | 109 | 126 | 141 | 152 |
| The same with 1 trace per segment, µs | 536 | 898 | 1,090 | 1,400 | 1,909 |
| Read of one trace, µs | 38 | 234 | 287 | 369 | 383 |
| The same with one node down, µs | 34 | 291 | 480 | 525 | 593 |
| Read of 100 traces, ms | 1.8 | 3.2 | 3.6 | 3.9 | 4.5 |
| Repair of a lost disk, MB of one shard's traces per second | 344 | 294 | 295 | 352 | 356 |

The ranges of CPU per trace at 40 traces per
segment were 104 to 248 µs for three copies, 101 to 112 for 2+1, 113 to 129 for 3+1, 127 to 150 for 4+2 and 148 to 159 for 6+2.
A repair sends one byte per byte of traces in every layout, but restores only 1/k of that, so a disk of 3+1 takes three times
the traffic of an equally full disk of copies.

The guess that half the bytes would save CPU was wrong: on tmpfs without TLS, each further node costs about as much as the
bytes save. So the width stops at 3+1, 4+2 and 6+3.

One parity piece was the first default, because it has the least traffic. That was wrong: two lost disks of six destroyed the spans of
half the large traces, where three copies had kept one. The default is now two. 4+2 takes the disk of 2+1 and sends 23% more. Three
nodes keep whole copies, which is twice the disk of 2+1. Stored blobs gain parity through the ordinary repair, because otherwise the
promise would be false for one retention period after an upgrade. `--store-parity=1` and `--no-erasure-coding` keep the other designs.

`full-size-traces.yaml` at 7,957/s for 12 s, with three coordinators on 11 cores, alternately at `0548e4d`:

| Layout | Goodput/s | Coordinator cores | Wait for the host's CPUs, s |
|---|---|---|---|
| Three copies | 5,654; all; 6,032 | 2.80; 3.54; 2.78 | 186; 2; 28 |
| 2+1 | All; all; all | 3.36; 3.80; 3.34 | 2; 0; 12 |

The last column covers the benchmarks before each run too. The two bad runs had the most contention, so this shows no
loss, but proves no gain on one machine. The gain is in bytes.

A revision with no span data costs 7.2 µs over all three replicas, indexing included. In packs of `production.yaml` it takes
431 bytes, against 2,093 for the first revision.

## The fixed cost of a segment

A segment with 4+2 takes nine synced writes, and one with 2+1 six.

| Option | Result |
|---|---|
| Code only segments of 24 KiB or more | Not built. A quiet cluster has one trace per segment, so it would store twice the bytes to save CPU that it has to spare. |
| Share one descriptor per file | Not built. One fsync can consume the writeback error of another. |
| Keep descriptors for a second, each with one user at a time, and read a message's header and body with one call | Chosen. The two were not timed separately. |

CPU µs per segment of one trace, in three alternating runs of `BenchmarkWrite` with `GOMAXPROCS=4` on tmpfs. The machine had a load
average of 28 on 32 cores, so only the comparison counts.

| | 3 copies | 2 + 1 | 4 + 2 |
|---|---|---|---|
| Before | 551; 466; 544 | 1,099; 1,050; 1,004 | 1,183; 1,216; 1,154 |
| After | 498; 451; 486 | 814; 913; 861 | 966; 962; 923 |

Large segments were left as they are. With 660 traces of 2 KB, a trace takes 12.6 µs over all nodes, and with 40 of 22.5 KB 78 µs. System
calls are 53% and 61% of that, compression is 8% of the first, and checksums are 6% and 7%.

## Placement

Random placement was not built: with 56 leaders that each hold four nodes for seconds, some nodes would get far more than the
mean. Each leader takes its successors on a ring in which zones alternate, which is exactly even.

## Failures

- A node was first slow after four times the median piece of the same write, and 250 ms at least. Under plain overload single
  writes scatter more than that, so leaders abandoned each peer in turn and added load. The reference is now the decaying peak of
  the median other node.
- An emptied node was first ready once no leader objected. A shard in an election objects to nothing, so the next disk could be
  replaced too early. Each shard must now confirm.
- After an accepted loss, a stripe with no piece left became a hole, which the scrub would have reported for ever. It is now
  rebuilt as zeros.
- The scrub verified at least one pack per minute, in the same second on every shard, which made a latency peak each minute. It
  now has a random phase, no minimum and one rate limit per node.
