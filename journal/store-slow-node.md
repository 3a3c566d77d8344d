# A slow coordinator and the time of a segment's write

**Problem.** A stripe waits for the slowest of its six pieces. A node was either used in full, or left out for 2 to 32 s once a write had taken 250 ms and four times the others' peak. So one that was 3 to 10 times slower than the rest set
the latency of every blob that it was part of. On the fleet a segment's write took 53 ms.

## Shares

| Option | Result |
|---|---|
| Lower the threshold of the switch | Not built. The node is fast again as soon as it is left out, so it is switched on and off. |
| An integral controller on latency | Not built. It drives a node whose latency does not depend on its load to zero, and needs tuning against the 3 s that a blob lasts. |
| A duty cycle in time, with a phase for each shard | Not built. It ends two blobs per cycle, also on a quiet cluster, whose blobs otherwise last an hour. |
| A share that is a function of smoothed latency, applied when a blob starts | Chosen. It has no state but the measurement, and adds no blobs. |

Each node is compared with the median piece of the same stripes, which removes size and load, and that ratio with the median node's, which removes scatter. The share is 1.5 divided by the result. A node is left out only if the
remaining layout costs at most an eighth more space. Otherwise a distant zone, which is always slower, would raise disk use from 1.5 to 2 for good.

`TestShareOfASlowNodeSettlesInProportionToItsRate` simulates 9 nodes with exponential latencies. These are the shares in consecutive half minutes:

| Slow node | Share |
|---|---|
| None | 1.00 throughout |
| 3 times slower | 0.73, then 0.57 to 0.59 |
| 8 times slower | 0.38, then 0.24 to 0.26 |
| Latency grows with the square of its load | 0.43, then 0.39 to 0.41 |

## Early repetition

The threshold of four times the median piece had failed before, because an overload scatters more than that (erasure-coding.md). The early threshold therefore keeps the others' peak as its reference, halves the factor, lowers the floor to
50 ms, and has a budget of two a minute. The budget also bounds the count of blobs, because each repetition starts new ones.

**What failed.** An early repetition first doubled the time of avoidance, as the late one does. A node that always took 60 ms was then abandoned at each return, because the first write also dials, and its share was 0: it never
finished a write from which its rate could be learned. Early repetitions now avoid a node for 2 s only.

`BenchmarkWriteWithSlowNode` uses 9 nodes with real sockets, of which 8 answer after 10 ms. One run of 1,000 writes each:

| The ninth node | Share, before and after | Time per write, ms | Slowest write, ms |
|---|---|---|---|
| Answers after 60 ms | 1.00; 0.29 | 73; 37 | 146; 135 |
| Answers after 200 ms | 0; 0 | 24; 24 | 300; 287 |
| Stalls twice for 1.5 s | 0.91; 0.89 | 23; 23 | 289; 87 |

## Where a write's time goes

On 3 idle cores, a segment of 900 KB with the code 4 + 2 takes 2.7 ms on tmpfs and 6.9 ms on the machine's disk, with all six nodes in one process. So copies and system calls are a small part of 53 ms.
`retrace_store_write_phase_seconds_total` splits the rest. With six coordinators on 3 saturated cores and one disk, a write of 530 KB took 65 ms:

| Encoding | Fragments | Wait for earlier segments | Pack |
|---|---|---|---|
| 1.1 ms | 43 ms | 2.4 ms | 18 ms |

A write of 185 KB took the same, so this is waiting: two rounds in sequence, of which the first needs six nodes to be scheduled and to sync, and the second two of three.

| Option | Result |
|---|---|
| `fdatasync`, `fallocate` or `O_DSYNC` | No gain. 24 writers that append 100 KB every 50 ms had medians of 0.8 to 1.4 ms with each, and with `fsync`, in three alternating runs on ext4. An append changes metadata in any case. |
| Sync the parent directories once per shard, not for each new file | Chosen. A new fragment file takes two fsyncs in place of four. It was not timed by itself. |
| Write the pack and the fragments at the same time | Not built. It would save up to the pack's 28%. But a page names its stripe, and has its place in the pack before the stripe can fail. The catalog would need redirections, and the fallback of a failed stripe to whole copies would be lost, so a shard with a majority could stop for want of other nodes. |

## At full size

`fleet-ordinary.yaml` at 60,000/s on 21 coordinators, one run. A segment had 750 KB of payloads and 610 KB for the pack.

| Mean write | Encoding | Fragments | Wait for earlier segments | Pack | A Raft log's write and fsync |
|---|---|---|---|---|---|
| 92 ms | 7 ms | 48 ms | 3 ms | 33 ms | 1.8 ms |

At 2,000/s the same cluster took 31 ms. The write path has no timer. `retrace_store_received_piece_seconds` splits a piece's time at its receiver: in a run of `fleet-brief.yaml` on 9 coordinators of 4 cores,
a piece took 32 to 95 ms from its first byte to its last, and 2.5 to 3.5 ms to store. So the time is the network's, which on those machines is a tunnel that uses their processors.

A second run of `fleet-ordinary.yaml`, on machines with 0.8 of 8 cores stolen at the median and 3.4 at most, had writes of 142 ms at the start of the storm, and 4% of them were repeated. Its mean piece took 9 ms to transfer
and 3 ms to store, while a stripe took about 75 ms. So a stripe there waits for the slowest of six nodes. Sending only that piece elsewhere, or one spare piece at once, needs a layout for each stripe in place of one for each blob,
which is a change of the stored format. It was not built.

| Option | Result |
|---|---|
| CUBIC in place of BBR for the write streams | Five concurrent pieces of 640 KB over loopback took 3.8 to 4.4 ms with either. Not compared on real machines. |
| Send the pack's bytes during the stripe, and their location after it | Not built. It needs no change of the catalog, but the last round trip remains. From the time at 2,000/s we estimate a gain of 20 ms, and none where bandwidth binds. |
| Put payloads from 1 KB in the stripe, not from 4 KB | Not built. They are 18% of the packs' bytes, and would be sent 1.25 times in place of twice. |

Later revisions were 75% of the packs' bytes in a local run of that scenario. Each repeats the manifest and the terms, 1.1 KB after compression, for 0.5 KB of spans.

## A congested network

With 100 KB traces at 60,000/s, the links of 9 coordinators saturated and the round trip rose to 1 s. One node then repeated 226 stripes for 373 finished writes. Each repetition
sent all six pieces again, and each piece in flight had its own connection, which competed with Raft's one.

| Change | Reason |
|---|---|
| No repetition and no avoidance while more than half of a stripe's pieces are pending | The cause is then the leader or the network. |
| At most 2 MiB/s of repetitions for each node, after a burst of 32 MiB | That is about 3% of a node's writes in a storm. The burst covers the writes in flight when one node stops. |
| At most 4 MiB of pieces in flight to each node | It bounds the connections, and keeps the queue in the process. A count of connections would limit small writes to slow disks. |

The three were not measured one by one. An abandoned piece's connection is still closed, which drops its unsent bytes.
