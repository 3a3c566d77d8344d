# The index is sorted runs and per-pack tables, not Pebble

## Problem

Every replica indexes every trace, at up to 200,000 traces/s, with about 14 search terms each. Trace IDs are random,
which is the worst case for the compaction of a general log-structured store. The first design used Pebble.

## Lookup by ID

10 million random keys on tmpfs, shared machine (load average 10 to 90, so only the ratios are meaningful). Pebble v2
had no write-ahead log, no compression, Bloom filters, a 32 MB memtable and a 256 MB cache, and ran once per row.

| Option | Insert, merges included | Lookup |
|---|---|---|
| Pebble, one sorted batch per segment (660 keys) | 4.8 us of CPU | 19 us |
| Pebble, one sorted batch per pack (32,768 keys) | 1.9 us of CPU | 25 us |
| Memory-mapped runs with interpolation search (`BenchmarkIndex`, three runs) | 0.78 to 0.90 us of wall time | 5.6 to 5.9 us |
| The same, with each probe made for 100 IDs in turn (alternating with the row above) | 0.74 to 0.89 us | 2.6 to 3.0 us |

The figures for runs include building the search tables' columns. Ingestion of finished tables into Pebble was not
measured. The runs cost a few hundred lines more than the library would. They need no log and no deletions, and a
damaged one is rebuilt.

A wrong guess: a lookup would take under 1 us per run. The profile showed nearly all of it in the load of the probed
hash, that is, in cache and TLB misses. Interleaving the probes of a batch halved the time by itself.

Probes are not checksummed. Only the blocks around the result are, which proves the result because the run is sorted.

## Search

One key per term and trace would multiply the insert cost above by 15. Instead the leader computes posting lists once,
in the segment footer, and replicas only concatenate them into one table per pack. A query visits packs from the newest
and reads one hash bucket per term. The price is that a query with few matches is linear in the number of packs.

`BenchmarkRead` with 10 million small traces in one shard, which is the worst case because shards are searched in
parallel. One run on tmpfs, on a shared machine whose load average rose to about 150 on 32 cores.

| Operation | Mean | p99 |
|---|---|---|
| Lookup of one trace | 24 us | 0.07 ms |
| Lookup of 1,000 traces | 8.6 ms | 47 ms |
| Newest 100 | 55 ms | 372 ms |
| 100 by service and status | 27 ms | 229 ms |
| One payment ID | 31 ms | 194 ms |
| A duration with no match | 90 ms | 136 ms |
| Seven common terms with no match | 280 ms | 901 ms |

Lookup meets its goal of 10 ms. Three searches miss the goal of 200 ms in this run. The first two read only the newest
packs, and had a p99 of 11 and 5 ms with 1 million traces at a load average of 8, so their miss is probably
scheduling delay. The last one decodes 19 million postings, and took 16 ms per million traces in that quieter run.

Reusing one buffer for sections, a one-byte path for postings and a precomputed filter condition together lowered the mean of the last
two searches from 33 to 21 ms and from 46 to 29 ms (2 million traces, shared machine, one run). On a dedicated machine with 10 million
traces, the slowest of 100 of the five searches then took 32, 16, 24, 91 and 126 ms.
