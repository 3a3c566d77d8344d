# The coordinator outside the event loop

## Problem

At 100,000/s of `production.yaml` a coordinator allocated 14 KB per led trace, for 2.4 KB of span blocks. The store and the shard's
state made half of that. Segment buffers came from `sync.Pool`s that ignore size, or grew by `append`, and 220 MB of them were live.

## Results

The builds of a row ran at the same time on equal sets of cores, and changed sets between runs. A and B are `production.yaml` with
a drain of 7 s, too short for up to 6 traces of each run. A has 24 hosts at 24,000/s on 8 cores, and B has 64 hosts at 55,000/s on 16.
CPU is that of all coordinators per trace. Allocation includes startup and the simulator's reads.

| Change | Load | Before | After |
|---|---|---|---|
| One pool by size for segments, stripes and received messages | A | 125.9, 118.1, 99.8 µs; 16.4 KB; peak RSS 0.92 GB | 121.9, 112.3, 97.3 µs; 14.0 KB; 0.77 GB |
| Pending triggers without pointers: names and hosts are numbered | A | The row above | 121.7, 112.5, 95.7 µs; 13.4 KB; 0.74 GB |
| Index: footers read in place, a counting sort, pooled output | A | The row above | 122.7, 113.2, 95.6 µs; 12.8 KB; 0.69 GB |
| The same | Indexing 58,000 revisions | 32, 36, 35 ms; 16.9 MB | 24, 17, 21 ms; 1.4 MB |
| Pending triggers in a prefetched table in place of a map | `Apply` with 816,000 pending, per trace and replica | 1,629, 1,408, 1,235 ns; 110 MB | 424, 644, 641 ns; 88 MB |
| One allocation for a frame's local reports, in place of one for each | B | 100.6, 80.3, 80.6 µs | 98.0, 78.9, 78.3 µs |
| The pool is trimmed after collections like the free lists, in place of by a timer | B | 81.0, 77.5 µs | 81.0, 77.9 µs |

The second and third changes save memory, and no CPU that load A can show. One pair each, for the first three changes together:

| Scenario | Coordinator cores | Peak RSS |
|---|---|---|
| `full-size-traces.yaml`, 6,000/s | 1.98 to 1.95 | 389 to 265 MB |
| The same on 5 coordinators | 2.27 to 2.19 | 179 to 176 MB |
| `steady.yaml`, with two changes of the event loop | 2.23 to 2.21 | 247 to 210 MB |

The pool gives a request no slice of over four times its size, so a burst's buffers become idle and are dropped. That replaces three
rules for oversized buffers. Some 15 s after a burst of 25,000/s and four forced collections, the live heap was 50 MB, against 51 MB before.
The soak test was not run again.

## What a trace stores

One shard of `production.yaml`, 7,274 traces with 5.9 hosts and 15.2 spans on average:

| Part | Before compression | Stored |
|---|---|---|
| First revision: span blocks 2,422 B, manifest 251 B, terms 174 B | 2,913 B | 1,989 B |
| Second revision: manifest 259 B, terms 174 B | 479 B | 345 B |
| Footer: two rows of 40 B, postings, names | | 141 B |

Nothing can go within today's formats. Search matches only the latest revision, so that needs its terms and its row. Without the second
revision a trace would store about 17% less, and take half the index entries.

## What failed

| Attempt | Result |
|---|---|
| MinLZ super fast | 2.3 µs less per trace, and 347 B more on each of three replicas, which cost 0.7 to 4.8 µs. Not built. |
| MinLZ balanced | 26 B less for 1.7 µs more. Not built. |
| Skipping the scan for revisions to carry if all are recent (`e323043`) | No difference: its cache misses moved to the encoder. Reverted. |

## What remains

- **`pwrite`** is 10 to 33% of a coordinator. Alone, a write to tmpfs takes 0.65 ns per byte, and 0.2 ns over existing pages. Storms took
  up to 4.6 ns, most in the longest run. The likely cause is the virtual machine's first use of a page.
- **Received reports** are 41% of the allocation. A trace refers to its frames until its segment is encoded, so reusing them needs reference counts in `traversal`.
- **Heap page faults** are those of its growth: 28,000 to 64,000/s on three coordinators for the first 20 s of a storm, and at most 21,000/s afterwards.
- **`steady.yaml`** spends 45% in system calls. It makes 9,800 writes/s for 320 agents, about one for each agent and tick, so the tick sets the cost.
