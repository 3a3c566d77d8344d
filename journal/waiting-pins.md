# Pins that wait for a deferred trigger

**Problem.** With deferral, hosts are the storm's buffer. A host at 50 MB/s must hold the pins of all its visits for 2 minutes: 1,200,000
pins. Reading the code showed six things that would break at that count:

| Obstacle | At 1,200,000 pins |
|---|---|
| A buffer of 1 GB had 690,588 roots | It refuses pins after 69 s |
| Each pin sent a reminder every 10 s | 120,000 state records read and sent per second |
| One due deadline made a sweep read every slot | 38 MB under the buffer's lock, up to ten times a second |
| A slot had only the trace's hash | A lookup read the state record, which is on the disk |
| A key found its trace only through the ring or the set of overwritten traces | A grant after both have forgotten it finds nothing |
| The spill file reused every gap | Each rewritten state leaves a gap of 300 bytes, which becomes a write of its own |

## Options

| Option | Verdict |
|---|---|
| A separate append-only log of deferred pins, indexed by feed position | Not built. A waiting pin still takes later spans, is promoted alone and must survive a crash, so the log would repeat the pin's whole life cycle. A grant that repeats the key needs no position. |
| **An ordinary firm pin with one more state** | Built. |
| A list of waiting pins in the order of age, for their timeout | Not built. Recovery would have to sort it. One pass over the slots, 16,384 per sweep and only when a deadline is due, gives the same. |
| Keeping the slot at 32 bytes | Rejected. If a granted pin's state is not in the page cache, the ack must name the trace without waiting for the disk. Without the ID, the leader would count the host as having nothing. The slot now has 40 bytes. |

Sweeps skip waiting slots through a bitmap. Waiting pins spill once an eighth of the arena is in use, so the pins of triggers with credit stay
in memory. The triggering host has written its blocks to memory while the pin was provisional, so it moves them. Without that, its provisional pins
failed as soon as the arena was full. The spill file reuses only whole pages.

The first limit was one pin per 640 bytes. The benchmark then woke 8,192 pins, because 1,200,000 made a pressure of 0.59. It is now one per 500.

A disk that stalled for 250 ms at first left only its used part as capacity. With a backlog on it, the pressure then jumped to 1, which
refuses triggers and wakes pins. Now the pressure of such a host is the used share of its memory, and a stall wakes no pin.

## Result

`go test ./internal/agent/buffer -bench Deferral -benchtime 1x`, one run on a loaded machine, with the spill file on its disk and in the page cache:

| Measure | 1,200,000 visits of 5 KB in a buffer of 1 GB |
|---|---|
| Ingest and waiting pin, per visit | 14.1 µs, or 0.14 core at 50 MB/s |
| Go heap; spill file | 59 MB; 1,697 MB |
| A sweep while all of them wait | 0.6 µs |
| Restart, including the check of the ring | 4.0 s |
| Grant, report and release, per visit | 8.4 µs |

## What remains

- A restart reads each state record. That is about 2.5 µs per pin, during which a takeover pauses input.
- A `PinRequest` for a pin whose state has left the page cache reads it under the lock. A grant starts that read earlier, in the background.
- A write that fits neither the arena nor the write log still waits for up to 2 s. Failing at once would lose a span that a short wait saves.
