# One replica builds the span index

## Problem

Each replica decoded every span for its own [index](span-index.md), so 2,000 traces of 100 KB per second took 3.9 processors. The goal is 3.

## Options

| Option | Why not |
|---|---|
| The Raft leader builds | Leadership moves with load and faults, and the [token columns](substring-search.md) would be spread over all replicas. |
| Each replica builds a third of the ranges | Every query would need all three. |
| One builds, and the others copy its smallest files and merge them | Merges are 12% of a build for each level, and all three would pay for them. It would send a third of the bytes. |
| **The first replica of the topology builds and merges, and the others copy whatever it has** | |

Nothing is agreed. A file of the log is valid on any replica, so two builders only waste time. A follower asks the replicas before it every 3 s, and builds if none has answered for 9 s. Queries go to the replicas in the same order.
A follower lacks at most one builder's memory of pages, about 1,400 such traces, which a query scans if it has to ask there.

## Results

Three coordinators with 12 shards shared three processors, and indexed 59,648 stored traces from nothing. The times include the start of the cluster.

| Version | Seconds | Processor seconds |
|---|---|---|
| Each replica builds, without token columns | 40.0, 39.4, 34.6 | 106, 103, 88 |
| A follower builds as soon as one request fails | 41.3, 34.1 | 95, 78 |
| It waits for 9 s, and a builder says so before its first round | 19.4, 18.8 | 38, 39 |

The second row gained almost nothing. At the start no builder had finished a round, so every follower began a pack of its own, and asked again only after that.
The last is 3,100 traces per second, or 1.3 processors for 2,000.

## What remains

A builder that answers and makes no progress is not replaced. Queries are then right and slow, and `retrace_span_index_pending_bytes` grows on all replicas.
