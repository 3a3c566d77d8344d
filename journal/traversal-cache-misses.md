# Cache misses in the traversal engine

## Problem

The first benchmark gave 0.4 µs per host pin, but a profile of a storm at 100,000 triggers/s gave 8 µs. The benchmark had
100 traces in flight, all in the cache. In a storm a trace is cold at each of its events, and it was about 14 heap
objects reached through dependent pointers.

## Changes

`BenchmarkTrace` now answers one hop per tick, in random order. The table has µs per trace for 200,000 traces, as the
range of three alternating runs on four cores of a shared machine. Each row adds one change to the row above.

| Change | Exact, 6 hosts, 20,000 in flight | Exact, 20 hosts | Inferred, 6 hosts, 60,000 in flight |
|---|---|---|---|
| None | 25.5-27.2 | 101-124 | 29.4-32.9 |
| Prefetch 16 events at a time, one level of pointers per loop | 13.2-18.2 | 58-72 | 19.2-27.5 |
| One allocation for a trace of up to 8 hosts | 10.6-14.5 | 51-61 | 21.4-23.1 |
| A smaller member: compact pending release | 8.3-11.0 | 46-50 | 16.7-27.7 |

With 400 traces in flight all four versions take 3.8 to 7.0 µs, which is within the noise. Linear search up to 64 keys
in place of 32 removed four of five allocations at 20 hosts (39-56 µs against 49-57 µs).

## What failed

Before prefetching, two changes were tried on inferred traces and dropped. An inline array of the hosts that had already
reported gained nothing (20-28 µs against 14-24 µs). Inline lists with a shared pool of members were slower (27-31 µs).

## The trace table and held spans

In a profile of an OTLP storm, lookups in Go maps took 12% of a coordinator. µs per trace, as the range of three alternating
runs on a shared machine:

| Change | Exact, 6 hosts | Exact, 20 hosts | Inferred, 6 of 128 hosts | Inferred, 21 of 4,000 hosts |
|---|---|---|---|---|
| None | 8.5-9.7 | 31-36 | 14.7-17.7 | 43-50 |
| Prefetch the next member and held spans, and fewer list elements | 8.1-9.4 | 32-39 | 11.4-14.8 | 35-43 |
| An open-addressing table whose slots are prefetched | 6.9-8.4 | 27-32 | 13.8-14.8 | 36-44 |

The first change helps only inferred traces, and the second only exact ones.
