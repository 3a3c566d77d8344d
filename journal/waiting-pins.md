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
| Grant, report and release, per visit | 8.4 µs, before [the read window](#one-read-per-grant) |

## One read per grant

A grant made four system calls under the buffer's lock: it probed the page cache for the state record and for the block, and read each.
They were about half of its time. A pin writes its block just before its state record, so one `preadv2` with `RWF_NOWAIT` of the 4 KiB around the
record now serves as probe and as both reads. Both builds ran the benchmark above at the same time, once:

| | Before | After |
|---|---|---|
| Grant, report and release, per visit | 7.0 µs | 3.8 µs |
| Restart | 3.1 s | 2.8 s |

A larger window was not built, because each shard grants at its own position, so consecutive grants are far apart in the file. Mapping the file was not
either: its pages would count as the agent's memory, and a miss would wait for the disk under the lock.

## Redaction of a waiting pin

Spans must leave a host under the redaction of that moment, and a pin may be half an hour old. It stores a hash of the redaction under which its
blocks were written, and each refresh compares that with the current one.

| Option | Verdict |
|---|---|
| Rewrite all waiting pins when the settings change | Not built. It is a pass over gigabytes, and a grant during it still needs the check. |
| Redact each block as it is sent | Not built. A report states the stream's length before its data, and redaction changes that length. |
| Rewrite the whole pin in its next refresh | The first version. A large pin held the buffer's lock for all of its decoding, patterns and encoding, and read the disk under it. |
| **Count the outdated blocks, and replace them in the refresh's usual steps** | Built. A call takes at most 8 MiB or about 20 ms, and waits for the disk in the background. The count is in the state record, so a restart continues. |

No leader has seen the stream of such a pin, so its offsets may change. It sends no data until the count is zero.

## With real processes

`go test ./test/e2e -run TestHostPinsAllItsVisits -v -timeout 15m -pin-storm 2m`, once, on 6 cores of a loaded machine. A service with the Go library triggers each of its
10,000 visits of 5 KB per second, while the writes to the bucket hang. The agent has a buffer of 1 GB.

| Phase | Time | Agent cores | Peak RSS | Pins at the end |
|---|---|---|---|---|
| Idle | 20 s | 0.002 | 984 MB | 0 |
| Storm | 120 s | 0.195 | 1,063 MB | 1,200,000, at a pressure of 0.44 |
| Waiting | 20 s | 0.007 | 1,063 MB | 1,200,000 |
| Delivery | 21 s | 0.387 | 1,086 MB | 0 |

No trigger was refused, and all 1,200,000 traces were complete. A host with any pin wakes 25 times a second, which is the difference to the idle host. The test raises `max_deferral` to
30 minutes. With the default, the leader refused triggers from 460,000 on, because a store that takes nothing gives it only its least drain rate.

`TestSpillDiskFaults` lets the writes to the spill file fail, fills the file with later spans, and truncates it. The first case found a loss. The triggering host moved a waiting pin to the disk only
up to 60 KB, so larger ones filled 96% of the arena while the pressure was 0.004. When the disk then failed, no memory was left for the triggers in flight, and accepted
traces listed `pin_capacity`. A waiting pin now moves whatever its size, if the write log has space for it.

## The time of a drain

A retiring host takes at least 15 s to leave. That is no backlog: it waits for 15 s after its last span, because a trigger for that span may still come. Twelve hosts that retired
at 600 triggers/s left after 15.03 to 15.10 s. A span that a stock SDK exports after the signal starts that time again. A shorter wait would lose the spans of late triggers, so it stays.

## What remains

- A waiting pin that exceeds the free space of the write log, at most 4 MB, stays in memory on the host that triggered it.
- A restart reads each state record. That is about 2.5 µs per pin, during which a takeover pauses input.
- A `PinRequest` for a pin whose state has left the page cache reads it under the lock. A grant starts that read earlier, in the background.
- A write that fits neither the arena nor the write log still waits for up to 2 s. Failing at once would lose a span that a short wait saves.
