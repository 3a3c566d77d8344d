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
