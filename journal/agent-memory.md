# The memory bound of a small agent

## Problem

An agent's RSS must stay below 1.1 times its buffer plus 32 MB. With 8 MB buffers (bound 40.8 MB), `test/promises` at seed 101,
400 requests/s and faults of up to 30 s reached 60.0 MB. An idle agent already had 31.8 MB:

| Part | MB |
|---|---|
| Read-only pages of the executable and libc | 22.4 |
| Buffer | 6.3 |
| Go heap, stacks and runtime tables | 4 |

The Go memory limit was 24.8 MB, which ignored the executable. The fixed limits of requests, triggers, send queues, span
reassembly and pins added up to over 100 MB, and connections had none. All figures are from a shared machine.

## The executable

Package initializers touch pages all over the file, and Linux maps 64 KiB around each fault. File RSS of two demo agents:

| Option | MB |
|---|---|
| None | 21.2, 21.4 |
| `MADV_DONTNEED` on the read-only mappings at the start | 15.8, 16.1 |
| Also split them into 64 KiB mappings | 15.2, 15.2 |
| Also split them into 16 KiB mappings, at whose ends fault-around stops | 10.7, 10.9 |

8 KiB is used, before and after the agent starts: 8 to 10 MB with OTLP traffic. A mapping with anonymous pages is skipped, which answers
the earlier objection about position-independent builds. This lowers RSS, not the page cache, where the unmapped pages stay until
the kernel needs them. It costs about 3,400 kernel mappings, an estimated 0.8 MB. A separate agent binary was not an option.

## One budget instead of fixed shares

Fixed shares cannot work: at 64 MB, a 16 MB batch needs all that is left. Counting objects in a semaphore would miss pins,
rule statistics and whatever libraries allocate. So `memlimit.Budget` reads the live heap from the runtime, subtracts
mappings from the Go memory limit, and collects garbage before it refuses. Reading RSS instead was rejected, because it
would refuse everything under the race detector.

A plain connection cap lets stalled clients displace exports. The listener closes the longest idle connection instead,
and connections that wait for a trigger's answer count separately. A refused connection is recorded as a possible loss.

## Steps

`TestOverloadDuringOutageStaysInMemoryBudget/combined` sends 25,000 triggers/s, 500 HTTP triggers, 1,000 stalled connections, and
requests, spans and resources at and beyond their limits, while the coordinator and the agent are paused. Peak RSS minus the bound:

| Version | 8 MB | Worst of 8 to 64 MB | Runs per size |
|---|---|---|---|
| Budget, connection limits, executable pages | +20.9 | | 1 |
| Reassembly limited to the agent's span size and to one lane of a producer at a time; smaller gRPC buffers | +11.4 | | 1 |
| Waiting triggers ask the budget | +8.9 | | 1 |
| Buffers over 256 KiB dropped after use; pin slots of 28 bytes; call table sized by the buffer | +2.0 | +15.8 | 1 |
| Grants count until the next collection; inflaters ask; JSON strings skipped without a copy; collect before a large copy | -0.1 | +1.8 | 1 |
| Clients leave room for the copies of a large span | -2.0 | +0.5 | 3 |
| Collect before a large copy even if the runtime reports no garbage; release pages after the start | -2.2 | -2.2 | 3 |

With 256 MB the test ended 4.3 MB below the bound, and with 1 GB 7.5 MB (one run each).

## Result

`test/promises` with 8 MB buffers, 400 requests/s for 90 s:

| Seed | Longest fault | Highest RSS, MB | Violations |
|---|---|---|---|
| 101 | 30 s | 34.0 | None |
| 202, 204, 206, 205 | 5, 10, 15, 30 s | 32.1, 32.1, 32.3, 33.2 | None |
| 101, 202, 203 on cores shared with other load | 30, 5, 30 s | 31.0, 31.8, 32.8 | None of memory |

Of the last three, 101 omitted a wrapped host from a trace with no span, which led to a fix in the traversal. 202 had `blocked_service`
and `late_answer`. 203 had `blocked_service`, and `unexplained_loss` for a host that was `unreachable` in one revision and `evicted` in the next.

Two 32 MB agents in an OTLP storm of 15,000 pins/s each peaked at 58 MB instead of 75 MB (bound 67.2), with 10.0 CPU-s instead of 9.1 (one run each).

## Concurrent large requests

`TestConcurrentLargeBatchesStayInMemoryBudget` (64 MB buffer, four requests of about 16 MB at once) got 503 with a peak RSS 12 MB
below the bound. There were two causes:

- A gzip request has no known size, so it grew to 2 MiB in the pool before it waited for the mapping. The waiting requests held
  4 MiB that the request with the mapping needed. The size is now extrapolated from the compressed length and the ratio so far.
  A chunked gzip request has no length, and still filled the pool first.
- The runtime counted 5.7 MB of metadata and profiling tables, of which about 2.4 MB were resident. A mapping may now use 1 MiB
  of the difference. The rest stays as margin, because the 1.4 MB profiling table becomes resident over time.

| Version | Runs that passed | Peak RSS, MB (bound 102.4) |
|---|---|---|
| Before | 0 of 3 | 87.6 to 94.9 |
| Size estimate | 3 of 4; a gRPC request lacked 0.1 MB | 86.4 to 89.0 |
| Size estimate and 1 MiB | 16 of 16, half with `GOMAXPROCS=2` | 85.0 to 88.6 |

The 1 MiB was not run alone: gzip requests were refused with 3 MB still to map. With both changes, the overload test ended 4.5 MB below
the bound with 8 MB, and 7.7 MB below it with 64 MB (one run each). The reserve for span copies was a wrong guess: it only delays
a JSON request by about 200 ms after the previous one.

With 16 gzip requests of 16 MB at once, none was refused if they had a `Content-Length`. Of 16 chunked ones, 13 got 503 with
`Retry-After: 1`, and all had succeeded by the fifth attempt, at a peak RSS of 91.8 MB (one run each, on 2 cores).

Under load, chunked senders that retry independently then starved each other. The probable cause is that the request with the mapping waited 0.4 s for memory, while a
busy budget collects garbage only every 2 s. It now waits for that collection. Three runs each, on 2 cores with 24 busy loops:

| Version | Time for 16 batches, s |
|---|---|
| Before | No batch was accepted for 30 s, in each run |
| A wait of 2.4 s (`b95b940`) | 36, 30, 32 |
| Also refusing the waiting requests that hold memory (`5dd2ed2`) | 28, 17, 18 |

The longer wait was only a mitigation. With a cold agent, the 16 batches took about 35 s on idle cores, against 8 s before, and three loaded runs were stopped unfinished after 85 s.
The waiting requests still held the memory.

The last version also refused gRPC requests that had succeeded before, and refused some batches 30 times. I first wrongly blamed the test, because I took its setup time
under the race detector for the time of its batches. Independent reviews rejected two weaker versions of it.

### No hold-and-wait

A log of each step of the mapping gave the *slack*: what the budget had left at a request's last step. The test's request maps 14.7 MB. Alone it had 0.5 to 1.3 MB of slack,
and each waiting gzip request takes 0.1 MB besides its body. So there were two causes:

- The bodies of waiting requests took up to 4 MiB. A body of unknown length may have to wait at any time, so its growth now counts as waiting memory, and
  it grows only while all waiting memory fits beside the largest request, or in 512 KiB. Behind a long queue it waits with 16 KiB.
- The non-resident part of the runtime's tables was 3.4 to 4.6 MB, of which a mapping could use a fixed 1 MiB. It is now measured, and 1.5 MiB of it stays as margin.
  `TestConcurrentLargeBatchesStayInMemoryBudget` had passed with as little as 65 KB of slack.

| Version | Time for 16 chunked batches, s | Requests refused after they had the mapping | Least slack, MB |
|---|---|---|---|
| `b95b940` | 29 | 9 | -0.7 |
| Limit on growth | 13 | 4 | -0.4 |
| Also the measurement, with a margin of 0.5 MiB | 1.5 | 0 | 1.7 |

Those are one run each, and the measurement was not run alone. The margin was then raised to 1.5 MiB, so that an agent whose profiling table has become resident gets about
the same 1 MiB as before. With the agent on 2 cores beside 24 busy loops, that version took 15, 28 and 25 s, no batch needed more than 3 attempts, and the peak RSS was 90.9 MB.

Refusing waiters when the mapping is short of memory was rejected: a request that can never fit would displace batches of usual size. What remains is that the
transports of waiting requests may hold 4 MiB, so far more than 16 concurrent senders of such batches can still get one another refused.

### The bound at 64 MB

`TestOverloadDuringOutageStaysInMemoryBudget` runs with 8 MB by default. With `-memory-buffer-mb 64`, its two cases with large input exceeded the bound of 102.4 MB.
A mapping kept the reserve for span copies free for only 0.3 s after a copy. It now does so for a minute, unless the copy was only a JSON conversion.

| Version | Cases above the bound | Highest RSS, MB |
|---|---|---|
| `b95b940` | 2 of 6 | 105.3 |
| With the measured non-resident memory (`e77823e`) | 4 of 6 | 107.8 |
| Also garbage in the margin (`01eef2c`) | 4 of 6 | 106.8 |
| That without the measurement | 1 of 6 | 102.5 |
| `01eef2c` with the reserve of a minute (chosen) | 0 of 12 | 101.9 |

That margin was no real one. The test reads `VmHWM`, which the kernel updates from approximate counters. `VmRSS`, sampled every 2 ms, was 2 to 6 MB higher, and above
the bound in 2 of 8 runs. A peak had 60.5 MB of buffer and queues, 10.5 MB of the executable, and up to 33 MB of heap and request mapping. Heap profiles showed two causes:

- A large span had up to eight copies where the budget reserves four: two reassemblies, the ring's scratch buffer, the data of the previous report, three in the pin's
  encoder, and frames in the send queue. A request mapping had taken the non-resident bytes that the other copies needed.
- The table of waiting triggers, which does not ask the budget, grew by 3.4 MB after connections had been granted the rest.

| Version | Runs of the two cases | `VmHWM`, MB | Sampled `VmRSS`, MB |
|---|---|---|---|
| Before | 8 | 94.9 to 100.5 | 99.1 to 104.3 |
| A mapping leaves non-resident bytes for three more copies; a pin drops the previous report's data before it reads | 16 | 91.8 to 98.0 | 96.8 to 102.3 |
| Also the executable's pages are released again if a collection leaves no space for the copies (chosen) | 16 | 88.4 to 95.4 | 92.5 to 99.4 |

The cost is that the largest request is 6 to 9 MB smaller for a minute after a span of 256 KiB or more, and up to two series of page faults per second in such a shortage.

## Costs

- A span had 11 heap copies on its way to a coordinator, and still has four at once. Its limit fell from 16 MiB to 10 MB with a
  1 GB buffer, and from 6 MB to 1.25 MiB with 64 MB.
- The largest request at 8 MB fell from 11.8 to 4.2 MB. The old limit alone exceeded the bound.
- Near its limit an agent collects garbage up to 250 times a second.

## Wrong guesses

- That the Go memory limit holds against garbage. Large allocations made during a cycle count as live, so "objects minus live"
  was zero with 10 MB of garbage.
- That a connection's cost is visible when it is admitted. A stalled gzip request allocates 80 KB more afterwards.
- That releasing the executable's pages after the start is enough. In `random-faults.yaml` with 8 MB buffers, a hot agent restarted in a
  storm and filled its heap during recovery: 41.5 MB (seed 110, OTLP) and 40.3 MB (seed 108). With a release before the start too, the
  same seeds gave 32.6 and 34.2 MB.
- That closing an idle connection loses nothing. A client may send before it notices, so the listener watches the socket for 100 ms more.

## A hot agent in a storm

A 64 MB agent has about 19 MB of heap. With 15,000 of its own triggers per second it ran 149 collections in 15 s, and refused triggers
that the cluster could have stored. "Hot" below is `production.yaml` with no faults, 8 hosts, 4 services, 1 hot host and 2 hosts per trace.
"Storm" is that scenario with no faults, 48 hosts, 3 hot hosts and 50,000/s. The runs last 18 s. The machine's speed varied severalfold between runs.

| Change | Its own result |
|---|---|
| A pending trigger is a slot of 40 bytes with no pointer, instead of about 180 in a map. The table has a fixed budget and no longer asks `memlimit`, which could collect garbage under the buffer's lock. Results and the spill log's index reuse their memory. | Hot at 75,000/s: 41,900 to 66,200/s, in consecutive runs. Side by side, with the rows below and the plug-ins' lag: 46,400 to 65,900/s. Alone it made the collapse at 120,000/s worse, because the old limit had hidden a gap in [admission](admission.md#input-that-waits-in-a-service). |
| Frames and request bodies wait in free lists that expire after a second, instead of in `sync.Pool` | Storm, one pair side by side, hot agent: 112 to 60 MB allocated, 32 to 15 collections, 5.96 to 5.53 CPU-s. But hot at 120,000/s: 248 to 1,460 collections, and 39,600 to 30,000/s, because the free buffers took the last headroom. |
| With under 1 MiB of headroom, the lists expire at each collection | Hot at 120,000/s, one pair against `sync.Pool`: 197 to 46 collections, 399 to 63 MB allocated, 19,800 to 20,700/s. The live heap was lower than in the pair above, so this run may not have reached the rule. |

In two pairs of that storm at 55,000/s, side by side, the first two changes took the refusals from 48,540 to 10,396 in one, and neither build refused any in the other.

Those runs had a table of 55,000 triggers. In 28 s of `incident.yaml` at 60,000/s, the paused hot agent received 9.5 s of its service's triggers at once when it
returned, and refused the next ones. With 98,000, the refusals of unaffected requests fell from 3,723 to 130, and 99.987% instead of 99.68% of the storm's were whole (one run each).

A circular buffer by request ID was rejected on paper: one shard with no leader would hold the slots of all triggers for 7.5 s.

What remains in that storm is about 2 MB/s, half of it in parsing the addresses of a stock SDK's spans. A hot agent also reads its spill file
to compare a trace ID, even for the answer to a trigger whose pin is already firm.

### Rules and HTTP

In `production.yaml` with 32 hosts at 20,000/s, an acceptance took 0.52 and 0.61 s. 240 HTTP clients of one 64 MB agent got 479 and 406
acceptances per second, and no refusal. A rule that matched 20,000 traces/s on another agent got 6,500/s, and the rest were `queue_full`.
A rule's default `max_per_second` is 100, so both limits stay.

## A hot agent after a pause

In `incident.yaml` at 120,000/s, the hot plug-in host did not catch up after its pause of 15 s. Its live heap reached the limit, and with 90 collections per second
its ingest fell below its input. The leaders then refused triggers for its lag. One run each, in the seconds after the heap had filled:

| Change | Live heap, MB | Collections/s | Spans/s, thousands |
|---|---|---|---|
| Before | 20 to 22 | 75 to 110 | 45 to 60 |
| Arrivals in hash chains in place of a map of 3.8 MB; the table of triggers frees its last chunks | 18 to 20; 16 to 20 in a second run | 50 to 100 | 35 to 90 |
| That table frees any empty chunk, because one late trigger had kept 4.5 MB | 17 to 19 | 35 to 50 | 70 to 95 |

That was not enough: its input is about 100,000 spans/s. The Budget kept 1 MiB free for garbage, but the runtime keeps the same 1 MiB below its limit unused, so
the heap goal equalled the live heap. Garbage may now use 3 MiB of the margin for large spans, except within a minute of copying one. In one run each, collections fell from
120 to 260 per second to 6 to 10, and the agent's CPU from 1.3 cores to 0.5. The highest RSS of an agent rose from 93 MB to 94 and 96 in two runs, of 102 allowed.

The host's late pins also made each coordinator reopen 5,000 to 6,000 traces/s. A busy node now reopens about 800/s. In one run each, with the pause at different times,
the worst second after the return accepted 22,000 triggers before and 57,000 after.
