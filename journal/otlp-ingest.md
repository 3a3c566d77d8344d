# OTLP ingest

Goal: 0.20 core for 50 MB/s over gRPC, which is 2 µs for each 500-byte span. All figures are from a shared machine
(32 cores, load average 9 to 115), so they are upper bounds, and differences under about 10% are noise.

## Roofline

Per span, from unit costs: socket read and two copies about 0.25 µs, validation 0.14 µs, copy into the ring 0.27 µs,
compression at 1.2 GB/s 0.42 µs. That is about 1.1 µs, or 0.11 core. `proto.Unmarshal` alone takes 10 µs and 61 allocations.

## How much to validate

One malformed attribute makes a decoder refuse the whole trace, so a scan of the top-level fields only moves the failure
to read time. The agent validates every nested message at ingest, where the client still gets an error.

| `BenchmarkReadSpan`, 11 attributes | Top-level scan | Full validation |
|---|---|---|
| Generic field reader; fast path for string attributes | 181 ns | 569 ns |
| Switch on one-byte tags; fast path for all scalar attributes | 73 to 98 ns | 131 to 156 ns |

UTF-8 is not validated. It is repaired on output, which one trace in a thousand reaches.

## Whole process

`go test ./test/e2e -run xx -bench OTLPIngest -benchtime 2000x`: batches of 512 spans into a 64 MB buffer, including its
first page faults. Cores at 50 MB/s:

| Version | gRPC | HTTP | HTTP, gzip | JSON |
|---|---|---|---|---|
| Two threads | 0.38, 0.41, 0.41, 0.42 | 0.26, 0.31, 0.33, 0.35 | 0.40, 0.40 | 2.6 (scaled from 20 MB/s) |
| One thread | 0.33, 0.34 | 0.26, 0.26 | | |
| Also a 2 MiB stream window, index prefetch and `rawsocket` | 0.24 (one run) | | | |

The changes in the last row were not measured separately, and that run included changes to the ring. In the first
version, the buffer took 35% of the profile, and gRPC's writer goroutine 16%. The 512 KiB window caused window updates
within each request, which is why it was raised.

## Loss from refused requests

Recording a loss on the whole host for every refused request is safe, but one stray request would make all concurrent
traces incomplete. So a malformed request marks the traces that are readable in it, and an unread body marks the host
only if its prefix holds a span or cannot be inspected.

## Wrong guesses

- That the trace ID is the first field. The Collector's encoder writes fields in descending order, so a damaged span lost
  its ID and its trace was reported complete. An end-to-end test found it. The same order puts the resource after the
  spans, so the whole spans of a truncated group cannot be kept either.
- That the last field of an `AnyValue` is its value. Fuzzing against the generated decoder found a trailing unknown field.
- That a size limit bounds the memory of JSON. Each `{}` becomes a whole object, so the object count has its own limit.
