# Agent uplink and wake-ups

An agent sleeps most of the time and wakes hundreds of times a second in a storm. A pin needs a few microseconds, but a
wake-up with a read and a write costs about 20, so wake-ups bound the CPU. All figures are from a shared machine
(32 cores, load average 50 to 145).

## Design

- A frame takes one lock, one queue drain and one write, on the reader's goroutine.
- One timer serves heartbeats, updates and trigger retries. It runs every 25 ms while pins or triggers exist, and
  otherwise once a second. An update for each span would cost a report for each span.
- Unsent span data is limited to 3 MiB over all connections. Beyond that, pins are answered without data and fetches
  wait in a queue. Blocking the reader instead is simpler, but would delay pins behind data.
- A short connect timeout would notice the end of a partition quickly, but no handshake would finish on a coordinator
  that 4,000 agents dial at once. So the first attempt keeps its long timeout, and 800 ms attempts run beside it.

## Threads

`storm.yaml` shortened to 15 s at 30,000 triggers/s, CPU seconds of 128 agents; and OTLP/gRPC at 50 MB/s, in cores.
Runs alternated.

| `GOMAXPROCS` | Storm | OTLP/gRPC |
|---|---|---|
| 2 | 157 (generator late), 169 | 0.38, 0.41 |
| 1 | 157, 145 | 0.34, 0.33 |

One thread would cap a hot host, so the agent uses up to four while it is above 0.8 cores. That switch was not measured.

## The runtime's monitor thread

CPU profiles showed less time than the kernel charged. Counters for each thread showed why: Go's `sysmon` thread is not
profiled. The first system call after an idle period wakes it, and it then polls every 20 µs. Package `rawsocket` makes
the same non-blocking calls without notifying the scheduler. In 5 s of that storm, one run each, both with a late generator:

| Coordinator and producer sockets | `sysmon` CPU | Its voluntary context switches | Other threads |
|---|---|---|---|
| `net.Conn` | 12.4 s | 664,000 | 49.9 s |
| `rawsocket` | 1.4 s | 52,000 | 47.8 s |

The cost is that a sleeping `sysmon` preempts nothing until the next timer. OTLP/HTTP therefore keeps `net.Conn`: a large
JSON request would delay pins.

## Idle

Three idle agents with three coordinators, for 30 s: 0.07 to 0.08% of a core and 4.2 to 4.4 MB of private memory each,
plus 20 MB of the binary's pages, which all agents on a machine share.
