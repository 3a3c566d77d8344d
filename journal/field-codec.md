# Coding spans field by field

**Problem.** A 100 KB trace of 20 hosts left the agents as 32 KB of MinLZ blocks. Those crossed the gateway to the leader, which
compressed them again to 24 KB ([stored-bytes.md](stored-bytes.md)). The coordinators' network binds in a storm of such traces, so
the bytes have to shrink at the agent. The goal was 22 KB.

**Roofline.** A generated span has about 41 random bytes, which is 8 KB per trace. A general compressor loses the rest in three
ways: each of a span's 17 fields needs its own match, hexadecimal text takes 8 bits per digit, and every block spells out the
attribute keys again.

## Options

| Option | Verdict |
|---|---|
| zstd, with or without a dictionary | Not built. Its fastest level takes 33 µs for 5 KB, eight times MinLZ. |
| MinLZ with a dictionary | Not built. It shortens only a block's first span: 28 KB per trace, calculated. |
| A dictionary that each host learns | Not built. Stored blocks would depend on state outside them. |
| **Predict each field from the last one with its key** | Built. [The format](../docs/formats/block.md#version-2-fields) has a fixed list of OpenTelemetry's keys. |

## Size

`go test ./internal/otlp/block -bench Block`. A sample is one request of a stock SDK, taken as one block.

| Bytes per block | MinLZ | Fields |
|---|---|---|
| Generated visit of 5 KB | 1,585 | 1,108 |
| Go server sample | 1,885 | 1,395 |

That is 22.2 KB per trace instead of 31.7. The list of keys was chosen with the generated spans and these samples in view. Other
keys cost their length once per block.

## Time

Microseconds per generated visit, the best of 15 short runs on a shared machine:

| Version | Bytes | Encode | Decode |
|---|---|---|---|
| MinLZ | 1,585 | 4.2 | 1.2 |
| Fields, first version | 1,065 | 7.9 | 4.2 |
| Digits packed eight at a time with separators left in place, comparisons without bounds checks, no search for a base of span IDs and numbers | 1,108 | 6.3 | 3.8 |

The changes in the last row were not measured one by one. The guess had been 2.3 µs, because most fields take one comparison.
The profile is flat, and MinLZ is in assembly. The extra 42 µs per trace is about what the store saves by not compressing again.

## Offsets instead of slices

The encoder was 35% of the agents with 100 KB traces. It now copies each message into one padded buffer, and its slots hold offsets instead of
slices. Comparisons then need no bounds checks or separate tails, updates need no write barriers, and a short attribute is parsed from two
loads. The format is unchanged, and so are the sizes above. Three runs of each build at the same time, on a shared machine:

| µs per block | Before | After |
|---|---|---|
| Generated visit of 5 KB | 5.2, 5.3, 5.8 | 4.2, 4.3, 4.7 |
| Go server sample | 6.1, 6.7, 8.1 | 5.0, 5.0, 7.4 |

The comparison with the predicted field is now the largest part, at 28%. In an agent a visit took twice as long as in the benchmark.

## Where it is not used

- **Visits under 1 KB.** Two small spans with a random payload shrank from 323 to 259 bytes, for 1.3 µs instead of 0.07. The store gains more for
  less there, because it sees what the hosts of a trace repeat.
- **The ring.** It compresses every span, so the slower encoder would add about 0.02 core at 50 MB/s. A span that is pinned
  while it is in the recent log is compressed once. A later pin still decodes the ring's block and encodes its own.
