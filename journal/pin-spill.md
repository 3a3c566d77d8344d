# Reading spilled pins

**Problem.** At 200,000 triggers/s in `storm.yaml`, goodput fell to 160,000/s while 4 of 32 cores were idle. The agents
used 12.5 cores, against 10.5 at 180,000/s. A small pin takes about 510 bytes, so the arena of a 64 MB buffer holds about
13,000, and that of a 32 MB buffer 6,500. A hot host passes that as soon as its pins last 0.3 s, and spills the rest.

The spill file was accessed only through its mapping, of which 1 to 8 MB may be resident. Writes are sequential, but
releases and updates read states in no order. Nearly every read faulted in a 64 KiB window, and every 16th released all
windows. A slower agent holds its pins longer, so it spilled more.

**Measurement.** 24 hosts with 32 MB, 31,000 triggers/s, and requests that run on for seconds. The hottest host had
25,000 visits/s, 21,000 new pins/s and 27,000 pins in 14 MB. One run each, spill file on tmpfs, shared machine:

| Reads of the spill file | Hottest agent, cores | Of that in the kernel | All agents, cores |
|---|---|---|---|
| Through the mapping | 0.85 | 63% | 3.84 |
| `pread` unless the window is resident (kept) | 0.41 | 31% | 2.63 |

The second row also prefetches sealed fragments for new pins, which was at most 0.02 core of the first. With short
requests and almost no spill, that agent takes 0.24 core.

Writes stay on the mapping, where one fault covers about ten pins. A larger arena was rejected, because that host has
only 2.1 s of history.

## Writing in the background

Stores to the mapping and the zeros that grew the file both ran under the buffer's lock. When the kernel throttles dirty
pages, that stops ingest, heartbeats and every other pin.

| Option | Verdict |
|---|---|
| A goroutine moves whole pins from memory to the file | Not built. Each move rewrites the pin's state, and a release that races with it needs a second protocol. |
| A write-behind queue on the heap | Not built. After a crash, committed pins would refer to bytes that never reached the file. |
| **A write log in the buffer file** | Built. It is as durable as the arena, so it needs no timer: a batch is written when it is full. |

The file is no longer mapped or filled with zeros, and a read verifies its checksum. A pin reads only as much of the ring as the
arena takes without waiting. Blocks spill from three quarters of the arena and states from seven eighths, so states mostly
stay in memory. A block outside the page cache (`RWF_NOWAIT`) is loaded in the background.

Three waits remain. Ingest waits up to 250 ms, four times per wrap of the ring, if spans of a pin would otherwise be evicted.
A write that fits neither the memory nor the log waits up to 2 s. A spilled *state* that has left the page cache is read in place.
