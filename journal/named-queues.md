# A queue for clients with no descriptor passing, lock or atomic operation

## Problem

The plug-ins cost as much as a stock SDK with OTLP export, and prototypes that wrote the Go library's queue were 2 to 12 times cheaper. But Java 17 and Node.js cannot receive a descriptor.
Node.js has no file lock and no `mmap`, and an 8-byte `pwrite` may be torn. Python has `mmap` and no fence, so on arm64 a new `head` could become visible before its records.

## Options

Only the choices were built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Access to the file | A secret name in a directory of mode 0711 beside the socket | `chown` to the peer's user needs root. A file that the client creates needs a writable directory, and escapes the budget. |
| Is the process alive? | It holds a FIFO open, and the agent's `open` fails with `ENXIO` once it does not | The connection alone says nothing after a restart of the agent. A write lease is Linux-only, and a forked child's mapping would hold it. A heartbeat cannot tell a freeze from a kill. |
| Publishing | Frames with a CRC-32, which the agent finds by polling | The first specification kept `head`, with a check word and a running CRC for Python. It took two `pwrite` calls per span in Node.js, and had two variants. |
| Records of visits | The text lines of the OTLP marker | The first specification had binary records, which would have been a second encoder in each of three plug-ins. |

The checksum includes the frame's position, because the bytes of the previous lap are valid frames too. It includes the secret queue ID, because an attribute value could imitate a frame.

## Cost in the agent

`BenchmarkInput`, µs for a linked visit with two spans and one call, four runs on two cores of a shared machine. About 2 µs of each is the ring and its compression.

| Input | Before the changes below | After |
|---|---|---|
| Go library | 2.9 to 3.5 | 2.5 to 3.5 |
| Plug-in, queue | 5.3 to 5.8 | 3.9 to 5.1 |
| Plug-in, OTLP, without the HTTP server | 5.5 to 7.1 | 5.9 to 6.7 |
| Stock SDK, the same | 3.2 to 4.1 | 2.8 to 4.1 |

Text is the price of one encoder. Parsing the three lines took 987 to 1,402 ns (`BenchmarkParseVisit`, four alternating runs). Reading fields by position, and hexadecimal digits
eight at a time, made that 647 to 724 ns, of which the digits are still 38%. The other change was the [two-level table](queue-lane.md) of open visits. The checksums take 0.3 µs.
Binary records would save about 0.5 µs per visit, and would be a further record kind.
