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

[docs/storage.md](../docs/storage.md#costs) has the medians for all five layouts. The ranges of CPU per trace at 40 traces per
segment were 104 to 248 µs for three copies, 101 to 112 for 2+1, 113 to 129 for 3+1, 127 to 150 for 4+2 and 148 to 159 for 6+2.
A repair sends one byte per byte of traces in every layout, but restores only 1/k of that, so a disk of 3+1 takes three times
the traffic of an equally full disk of copies.

The guess that half the bytes would save CPU was wrong: on tmpfs without TLS, each further node costs about as much as the
bytes save. So the width stops at 3+1. One parity piece is the default because it meets the promise with the least traffic.
The price is that two lost disks lose spans, where one whole copy used to remain. `--store-parity=2` and
`--no-erasure-coding` keep the other designs.

`full-size-traces.yaml` at 7,957/s for 12 s, with three coordinators on 11 cores, alternately at `0548e4d`:

| Layout | Goodput/s | Coordinator cores | Wait for the host's CPUs, s |
|---|---|---|---|
| Three copies | 5,654; all; 6,032 | 2.80; 3.54; 2.78 | 186; 2; 28 |
| 2+1 | All; all; all | 3.36; 3.80; 3.34 | 2; 0; 12 |

The last column covers the benchmarks before each run too. The two bad runs had the most contention, so this shows no
loss, but proves no gain on one machine. The gain is in bytes.

A revision with no span data costs 7.2 µs over all three replicas, indexing included. In packs of `production.yaml` it takes
431 bytes, against 2,093 for the first revision.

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
