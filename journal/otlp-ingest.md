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

A span whose sender gave it no readable trace ID gets no loss interval either. No trigger could name it, the sender gets an
error, and one misconfigured service would otherwise make every trace on its host incomplete for as long as it runs. An ID
that is only too short marks the trace that it pads to.

## Memory of requests in progress

Four concurrent 15.8 MB batches in each encoding, into a 64 MB buffer whose limit is 102.4 MB, gave a peak RSS of 171 MB.
grpc-go held each message whole, then came a copy, an inflated copy and, for JSON, pdata's objects. It is now 88 MB
(`TestConcurrentLargeBatchesStayInMemoryBudget`).

Scanning a request as it arrives was rejected, because the Collector sends the resource after its spans. Spooling to disk would
write untriggered spans there. So a body is inflated as it arrives, and one large body at a time gets an anonymous mapping.
gRPC messages are read in pieces through two methods of grpc-go's transport stream that are not in its public API. Every gRPC
test fails if an upgrade removes them.

## JSON, and the Collector's field order

| Change | Before | After |
|---|---|---|
| Transcode JSON in place instead of `encoding/json`, pdata and a protobuf encoder, with the next row (dedicated machine, highest rate) | 28 MB/s | 147 to 181 MB/s |
| Fast path for compact attributes, and strings searched 8 bytes at a time (`BenchmarkConvertInPlace`, 7 alternating runs) | 2.13 to 2.46 ms | 1.01 to 1.12 ms |
| One loop for consecutive attributes (`BenchmarkReadSpan`, median of 7): scan; validation | 132; 193 ns | 95; 194 ns |

pdata also writes an attribute's value before its key, so all traffic from a Collector missed the fast path of validation. With
that fixed and the new reader, gRPC went from 0.375 to 0.245 core on the shared machine (one run each, not separated).
The profile is then: ring 38% (compression 16%), validation 15%, gRPC reads 11%, gRPC writes 11%, request histories 9%.

Transcoding keeps the sender's field order, which showed that duplicates were detected by bytes, not by content. Readers of
inferred traces now use a hash that ignores field order and default values.

## Wrong guesses

- That the trace ID is the first field. The Collector's encoder writes fields in descending order, so a damaged span lost
  its ID and its trace was reported complete. An end-to-end test found it. The same order puts the resource after the
  spans, so the whole spans of a truncated group cannot be kept either.
- That the last field of an `AnyValue` is its value. Fuzzing against the generated decoder found a trailing unknown field.
- That a size limit bounds the memory of JSON. With pdata, each `{}` became a whole object.

## A gRPC server without grpc-go

At 50 MB/s a profile gave grpc-go's reader 21%, its writer 12% and the scheduler 10%, against 36% for the buffer and 9% for
validation. A request of 217 KB took 6.7 reads, 1.8 writes and 1.8 wake-ups. Two changes were measured with
`benchmarks/`, `-only agent -rows 'gRPC$' -duration 7s`, in three rounds on a dedicated virtual machine whose speed drifted by 30%:

| Version | Cores at 50 MB/s | Highest MB/s |
|---|---|---|
| a31326f | 0.190, 0.230, 0.246 | 474, 382, 327 |
| grpc-go as configured | 0.167, 0.201, 0.246 | 434, 370, 350 |
| A read buffer of 512 KiB | 0.206, 0.249, 0.223 | 461, 337, 393 |
| A prototype on `http2.Framer`: one goroutine per connection, with no limits, authorization or gzip | 0.179, 0.204, 0.199 | 325, 269, 300 |

The guess was that the prototype would save a fifth. Its median equals that of grpc-go, and it cannot read while it decodes.
Neither change was kept or committed. The private stream methods stay, behind a checked assertion with a fallback to `RecvMsg`.
