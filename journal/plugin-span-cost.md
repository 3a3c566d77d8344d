# The plug-ins' CPU per span

## Problem

With [the queue](plugin-queue.md), a span cost 0.50 (Java SDK), 0.57 (Java agent), 0.26 (Python) and 0.61 (Node.js) of the stock SDK with OTLP. The aims were a half, a fifth and a third.
All figures are the CPU of the whole process in `BenchmarkSpanCPU` or a copy of its generator, on two cores of a busy machine. Equal runs differ by 10% or more, so small gains are given as shares of the profile.

## Node.js

| Change | µs per span | Why |
|---|---|---|
| Before | 8.2, 8.3 | |
| An addon maps the queue, in place of `pwrite` | 6.0, 6.9 | The system time fell from about 1.1 to 0.15. |
| Copy recurring IDs, names and keys from a cache; draw 32 KiB of random bytes at a time | 5.4, 6.0 | Reading a string by character was 11% of the profile. |
| `zlib.crc32` from JavaScript; not kept | 5.8, 6.3 | The call costs as much as the loop that it replaces. |
| The addon calls the `crc32` that Node.js exports; not kept | 6.0 to 6.7 | It was 6% of the profile, with no SIMD, and one build of Node.js 24 does not export it. |
| The addon has its own table CRC; a constructor and a clock of the plug-in's own | 5.0 to 5.6 | The SDK reads the clock three times at a start, through getters, and takes a floating-point remainder. |

Without the addon the result is 7.1 to 8.8. It is built by `npm pack` where a compiler exists, needs no header of Node.js, and is not needed to install the package.

One write for each turn of the event loop would need no native code. It would lose the ended spans of a request that blocks and is then killed, which is the request that an operator looks for.

## Java

The cache of encoded attributes was a direct-mapped table, in which two of the benchmark's eight keys collided. It is now a map, and it keeps the key's bytes too. Short ASCII strings are written with no allocation,
and the trace ID, the parent ID and the source are copied from the previous span. These were measured only together: 1.91 and 2.13 µs against 2.16 and 2.15 in concurrent pairs.
That gain is too small to explain the new ratios of 0.36 and 0.38. The stock SDK also cost more in the later runs, 4.5 and 5.1 µs against 4.3 and 4.1.

## Python

A span ran 1,350 bytecodes in 23 calls, and the profile of the interpreter is flat.

| Change | µs per span | Kept |
|---|---|---|
| Before, in pairs with the next row | 35.5, 37.9, 37.8 | |
| A page with `MADV_WIPEONFORK` in place of two `getpid` calls, a table of span flags, and one constructor less | 33.3, 33.6, 35.2 | Yes |
| `functools.lru_cache` for attributes, so that the loop runs in C | 10% more: each unique value evicts an entry | No |
| An encoder in C, as a separate package | 31.3 and 31.6, against 34.1 and 36.8 | No. It is commit `fe276e54`. |

The encoder in C reached 0.21, and would be a second encoder and a binary package.

## What stands in the way

Python is at 0.25. The generator alone, with an API that does nothing, costs 0.09 of the stock SDK, because it wakes every 5 ms for 20 spans with cold caches. Without that share the ratio is 0.17.
A fifth of the whole would need the start of a span and the visit's counters in C too.
