# Reads under a memory and processor budget

A read built its whole response in memory, in several copies, and went on after its client had left. One client that retried a
240 MB trace took a coordinator past 16 GB. Searches had no limit on their processors and delayed triggers.

`go run ./test/readbench BINARY` measures both: three coordinators on one 32-core AMD EPYC with data on tmpfs, old and new
alternately, three runs each.

| | `a31326f` | `bd723b9` |
|---|---|---|
| One read of 240 MB: added memory | 2,758 to 3,033 MB | 266 to 273 MB |
| Its time | 8.7 to 10.2 s | 1.3 to 1.5 s |
| 8 Jaeger searches for 1,000 traces of 100 KB: added memory | 5,855 to 6,280 MB | 221 to 226 MB |
| Their time | 2.8 to 5.8 s | 1.9 to 2.1 s |
| Search with 50 results; with 1,000 | 11.9 to 12.6 ms; 30 ms | 2.4 to 4.0 ms; 7.3 to 10 ms |
| Acceptance p99, no searches | 1.5, 1.7, 20 ms | 1.6, 1.7, 29 ms |
| Acceptance p99, 32 looping searches | 78, 163, 163 ms | 31, 33, 52 ms |
| Those searches per second | 251 to 266 | 178 to 188 |
| 100 KB trace as OTLP/JSON | 3.6 to 4.3 ms | 2.7 to 3.0 ms |
| The same for Jaeger; for Tempo | 1.7 to 2.0 ms; 1.5 to 1.7 ms | 2.8 to 3.3 ms; 2.1 to 2.6 ms |

The last row is the cost of annotating and normalizing spans for Grafana. The changes in this table were not timed one by one.

## Memory

| Option | Result |
|---|---|
| `GOMEMLIMIT` alone | Not built: it cannot free live copies, so the collector would take the CPU from collection. |
| Every user reserves, collection too | Not built: it puts a lock on the hot path, and collection must never wait. |
| Readers reserve, collection is measured | Chosen. Collection is the live heap that no reservation explains, and is also a load for admission. |

A reader reserves before it asks a shard, and the shard answers with the traces that fit or with the size that it needs. So nothing
waits for memory in the middle of a transfer. With `GOGC=200` a live trace of 240 MB would allow 480 MB of garbage, so large
reservations lower the percentage, and their release runs a collection before the next reader starts.

Duplicates were found with a digest of every span. Sorting the span IDs first needs 8 bytes per span, hashes nothing in most traces,
and finds reused IDs too.

Chunks first ended at each change of host, which gave each resource a host. That regrouped `resourceSpans`, and the upgrade test
noticed. Hosts are now runs over the spans.

## Search

Each search encoded the open pack's whole table, sorted all its matches, and read a full page from every shard. It now reads the
table in place, keeps the best candidates only, and asks each shard for its share of the page.

With a quarter of the cores for readers, the median acceptance time under searches fell from 2.2 ms or more to 1.0 to 1.3 ms, but p99
stayed high. An idle coordinator runs with `GOMAXPROCS=2` and raises it in steps of 100 ms, so a burst of searches could hold every
processor for several steps.

That cause is inferred from the code, not from a profile. Since `8507d11`, tasks raise `GOMAXPROCS` at once, a task reads 64 pages
instead of one, and encoding a page of results is a task too. That commit has not been timed on a quiet machine.
