# Ring compression

**Problem.** 1 GB must hold 60 s of a host that writes 50 MB/s, for 0.10 core in all. The page pool is 899 MB, so spans
and their summaries must shrink about 3.5 times. Pins must stay cheap too, and each one that reads a compressed block
decodes all of it.

A host runs many requests at once. With 10,000 visits/s of 100 ms, two spans of one trace are 500 KB apart in arrival
order. A block in that order has one span of each trace: it cannot share the trace ID or any per-request value, and a
pin of 10 spans decodes 10 blocks.

## Options

All three are values of `--ring-compression`.

- `none`: blocks stay raw.
- `immediate`: compress on seal, with at most 64 KiB of records waiting.
- `delayed`: records wait in a raw log of up to 16 MiB, then move to blocks one whole trace at a time. The first plan
  was to keep a few seconds raw. At 50 MB/s, 3 s would take a sixth of the pool, so the log covers about 0.27 s.

`go test ./internal/agent/buffer -bench 'Ingest|Pin' -count 3`, shared machine under heavy load, the three modes
running at the same time. Ranges cover the three runs. History does not depend on the load.

| | `none` | `immediate` | `delayed` |
|---|---|---|---|
| History of 1 GB, `attributes` | 16.9 s | 33.0 s | 65.8 s |
| History of 1 GB, `random` | 16.4 s | 14.5 s | 16.4 s |
| Ingest per span, `attributes` | 0.68-0.92 µs | 1.8-3.5 µs | 0.92-1.42 µs |
| Ingest per span, `random` | 0.60-0.89 µs | 1.1-1.7 µs | 0.53-0.65 µs |
| Pin, report and release of 2 small spans, 20 ms old | 1.6-1.9 µs | 3.3-4.6 µs | 2.0-2.3 µs |
| The same, 500 ms old (sealed) | 2.5-3.4 µs | 4.3-5.2 µs | 3.1-3.8 µs |
| The same for a 5 KB visit, 20 ms old | 8.3-9.0 µs | 110-154 µs | 10.7-12.1 µs |
| The same, 500 ms old (sealed) | 13.2-13.7 µs | 127-143 µs | 21.4-22.6 µs |

`delayed` is the default. `immediate` loses even on `random`, because it writes a fragment per span instead of one per
visit. On real agents, `host-cost.yaml` held 65.4 s and 64.5 s in two runs, and every trigger that came 58 s late was
complete. `pin-pressure.yaml` (`random`) held 16.2 s. Storm goodput was not compared between the modes.

A block stays raw unless it shrinks by a third, and after a failure the compressor skips up to 31 blocks. On `random`
input it then takes 2% of the ingest time.

## Codec

32 KiB blocks of generated `attributes` spans (517 B), grouped by trace, best of 7 on the shared machine:

| Codec | Ratio | Time per span |
|---|---|---|
| MinLZ super fast | 3.85 | 330 ns |
| MinLZ fastest (chosen) | 4.14 | 383 ns |
| MinLZ balanced | 4.22 | 799 ns |
| zstd fastest | 5.36 | 1,670 ns |

Super fast would leave almost no margin over 60 s, to save 0.005 core. Spans of real SDKs (`testdata/otlp-samples`,
each file as one block of only 3 to 11 KB) shrink 2.5, 3.8, 3.0 and 3.2 times with MinLZ fastest. The samples are too
small to fill a block, so production may see less than 60 s.

A matcher that knows protobuf was written as a prototype, with MinLZ output. After a miss it skipped to the next field
instead of the next byte. The guess was half the time at the same ratio. It gave 3.60 at 332 ns per span on 32 KiB blocks,
against 4.12 at 368 ns for the library in the same run, and 2.68 at 280 ns against 3.33 at 395 ns on one 5 KB visit.
Samples of real SDKs came out 16 to 20% larger. It was discarded.

## A limit that remains

A hot 64 MB host in `storm.yaml` at 50,000 triggers/s holds 4.1 s, where `hot_wrap_s` is 8 s. Queues and pins take a
quarter of so small a budget, the payload is incompressible, and the OTLP framing and the fragment of a 165-byte visit
are about as large as its spans.

## Triggered spans are compressed twice

In `full-size-traces.yaml` every request is triggered. With 6 hosts at 3,750 visits/s each (shared machine, one run), an
agent spent 51 µs per 5 KB visit: 13% to compress the pin's block, 12% to compress the same spans for the ring, and 21%
in system calls. A run with `--ring-compression none` took 50 µs, which is within the noise.

Sealing now discards spans that are stored or firmly pinned: see [full-size-traces.md](full-size-traces.md).
