# Simulator: traffic from the seed, on any number of machines

All timings are from a shared machine with 32 cores, whose load average was often above its core count. They are a guide only.

## Problem

The generator shares the machine with the system that it measures. At 200,000 triggers/s, `storm.yaml` has 1.4 million
visits/s and about 1 million background spans/s, and the generator may use about 8 cores. `fleet.yaml` has up to 140,000
requests/s of 22 visits on 100 or more small machines, with no connection between their generators. The checker must
compare 12 million traces with what was generated.

## Design

A request is a pure function of its stream and index, and a span is a pure function of its trace ID, visit and index.

| Question | Chosen | Rejected without building |
|---|---|---|
| How does a callee get its call context? | It derives the call ID and the caller from the seed. The library lets the caller choose the call ID. | Messages between generators: 3 million per second in `fleet.yaml`, and a fault on one machine would stall the others. |
| How do goroutines share the work? | Each owns hosts. They take turns to build the requests, and pass the visits to their owners in one list per tick. One lock per tick. | One builder that sends single events to writers: a cache transfer for each event. |
| How does a machine skip requests? | It draws the hosts before the tree, and builds the rest only if one is its own. The sequence of hosts does not depend on the tree, so the distribution is unchanged. | An arrival process per machine would make the cost constant, but the machines of one request could not agree on it. |
| How does the checker find a span? | The span ID is an invertible hash of visit and index. It regenerates the span and compares bytes. | A record of spans or of their hashes: gigabytes, on other machines. |
| Causal order between goroutines | A trigger waits until every worker has finished its tick, and no worker leads another by more than 20 ms. | A full barrier per tick: late workers would catch up at one scheduling delay per tick. |

The cost of skipping grew with the fleet's request rate: about 1 µs per request on one of 100 machines, or 0.14 core at
140,000 requests/s. It is now paid before the start, and leaves a list of the machine's own arrivals at about 4 bytes each. The
5 million requests of the storm in `fleet-production.yaml` take 3.0 s of one core on one of 1,000 machines (`BenchmarkComputeShare`).
The requests themselves are unchanged.

## Measured changes

| Change | Before | After |
|---|---|---|
| Lognormal counts from an alias table in place of `Erfinv` and `Exp`, and a branch-free alias lookup (`BenchmarkFleetRequest`, alternating) | 1,400, 1,931, 1,840 ns | 910, 957, 1,599 ns |

The next figures are the generator's cores at the peak of `storm.yaml`, cut to 32 hosts and 8 s, on 4 shared cores. Rows
ran alternately in groups of three, so the two library groups are not directly comparable.

| Ingest, triggers/s | Variant | Three runs | Kept |
|---|---|---|---|
| Library, 42,000 | Before | 0.84, 0.77, 0.86 | |
| | The timing wheel keeps its write position in the slot, not in the chunk | 0.76, 0.83, 0.85 | No |
| | That, and visits are prefetched before they are allocated and written | 0.58, 0.69, 0.71 | |
| Library, 42,000 | Only the prefetch of visits | 0.70, 0.79, 0.74 | Yes |
| | Also prefetch the wheel's next items | 0.75, 0.76, 0.68 | No |
| | Both changes to the wheel | 0.74, 0.72, 0.79 | No |
| OTLP, 15,000 | Before | 0.74, 0.45, 0.71 | |
| | Prefetch of visits, and no events for calls and visit starts, which OTLP does not record | 0.72, 0.69, 0.60 (invalid run) | Yes |
| | Also a gRPC codec that sends the encoded batch without a copy | 0.59, 0.59, 0.58 (invalid run) | Yes |

The gains, about a tenth and a fifth, are near the noise. The removed work was in the OTLP profile: 7% for the copy and
about 6% for the events. The rest is spread over system calls, the library and the scheduler.

One machine of `fleet.yaml` at 120,000 triggers/s used 0.41 core as one of 100, and 0.19 to 0.33 as one of 1,000, where
half is the drawing of every request's hosts. That fits beside the agents, so it was left as it is.

## Mixed ingest

This profile is of `production.yaml` with 157,000 requests/s at `198101d`, when the generator used 4.6 cores. The changes
were not timed on an idle machine, so only shares of a profile and counts are given.

| Part | Share | Change | Afterwards |
|---|---|---|---|
| Building requests. Each of about 8 workers drew the hosts of every request, and built those that visited its own. | 20% | Each request is built once per machine | 8% |
| Garbage collection, from the text of plug-in records | 10% | The encoder does not allocate | Under 7% |
| Scheduling events, mostly cache misses | 17% | None | 17% |
| Sending over gRPC, mostly in the kernel | 10% | None: the records and spans must cross a socket | 9% |
| The checker, which scanned each span twice | After the run | One scan | 0 allocations per request, from 6 |

Encoding an exporter's spans when their request is built would remove most events. It was not built: a batch would then be
ordered by trace and not by time, which would spare the agent cache misses that real traffic causes.

A scenario with a partition routes all cluster traffic through relays in the generator. With 32 hosts and 5,300 triggers/s, the
generator used 2.9 cores for `incident.yaml` and 0.9 for `production.yaml`. Relaying only the partitioned agents is not
possible, because every node dials the same advertised addresses.

## Departures and first reads

| Question | Chosen | Rejected without building |
|---|---|---|
| How do all machines learn that a host has retired? | Agent targets are planned from the seed before the run, so a request stays a pure function of its index and start. | Choosing at run time, as for coordinators: it needs messages between generators, and the checker could not rebuild a request. |
| Which spans had reached an agent before a trigger? | Each machine logs the end of each tick and the acknowledgement of each export. Spans absent from a first read go through the exchange, and their host's machine decides. | A fixed margin after the export interval: a late generator would cause false violations, and a wide margin would hide real ones. |
| What is the outcome of a trace that was revised after the drain? | Incomplete, if `first_finished_at` is within the drain. A wrong status in the replaced revision is then seen only if the request was polled. | A violation, which a host that returns late would cause. Its latest status, which would count work done after the deadline. |

## Sharing the check

A request was checked on the machine that triggered it, because only that machine knew the trigger's answer. The machines
of hot hosts therefore read 80% of a storm while all others were idle.

| Option | Verdict |
|---|---|
| Each machine judges an equal share as if accepted, and `merge` joins the exceptions | Not built. A trace that is stored after its trigger timed out would already be in a latency sketch, from which no sample can be removed. |
| The triggering machine reads its refused requests again and subtracts the first verdict | Not built. The two reads can differ, and a subtraction could cancel a real violation. |
| Machines exchange their ledgers through machine 0 after the drain | Chosen. It needs one listener. The checker lost its special cases, and a request with sources on several machines now has its true acceptance. |

A batch now holds consecutive requests of one shard and goes to a replica of that shard. These are single runs of 100 KB
traces on virtual machines, with different builds and sizes, so they show the spread and not the gain of each change.

| Check | Machines, coordinators | Span bytes | First, median and last machine finished after |
|---|---|---|---|
| Where triggered | 5, 3 | 7 GB | 2.8, 4.4, 21.6 s |
| Equal shares | 25, 10 | 48 GB | 13.4, 15.7, 17.8 s |
| Equal shares | 50, 20 | 80 GB | 16.1, 19.8, 22.9 s |

The busiest coordinators then sent 300 to 400 MB/s with about 3 of 8 cores idle, which is near the limit of that network.
Compressing the response is the next step, and was not built.

## Losses after acceptance

The rule needs three facts that are on three machines: the absent span (the checker's), the time of the answer (the source's), and
the delivery and history (the host's).

| Question | Chosen | Rejected without building |
|---|---|---|
| How does the checker learn deliveries and history? | Each machine uploads one log to machine 0. A checker downloads a log when a span of that machine is absent, so a clean run downloads none. First reads use the same logs. | Sending all logs to all machines: it grows with the square of the machine count. A second round for suspected losses: the outcome would already be counted. |
| When was a trigger accepted? | Between `accepted_at`, which bounds what was received, and the answer, which bounds the age. The ledger's byte holds the delay in 32 steps. | `accepted_at` alone: it is stamped at admission, so a trigger that is committed after an election would look seconds earlier than it was. |
| What is a host's history? | The agent's `history_s`, read each second by its own machine. An agent that understates it weakens the check. | `wrap_s`: overhead and storm traffic make the real history several times shorter. The cluster status: it lists every host, and is 3 s apart. |

With `2ede818` and `slow-hot-host.yaml` cut to 14 s, the rule found 4,241 violations in 46,358 accepted requests, in a run that had no other.

## Late generators

A generator that shares saturated cores with the nodes is late although it needs only a third of them: one descheduled worker stops all
others at the barrier. These runs had 128 hosts with 32 MB buffers and an 8 s storm. Everything was confined to 10 cores that other
programs also used, so they show a direction and not a gain. Cells are the highest lateness, with the machine's load average at the start.

| Generator | `incident.yaml`, 120,000/s | `production.yaml`, 150,000/s | `storm.yaml`, 300,000/s |
|---|---|---|---|
| `2ede818`: 10 workers, 2 ms tick | 11.0 s (30), 12.0 s (94), 10.0 s (67) | 10.0 s (88), 7.2 s (63) | 19.1 s (47), 6.8 s (61) |
| Niceness -10 | 2.3 s (30 to 60) | | |
| That, at most 7 workers and a 5 ms tick | 87 ms, valid (68); 7.0 s (135) | 65 ms, valid (81); 3.8 s (107) | 459 ms (82), 4.2 s (117) |
| That with niceness -20 (chosen) | 73 ms, valid (91) | 80 ms, valid (87) | 230 ms, 18% of spans late (85) |

With 48 hosts and `storm.yaml` at 150,000/s, the generator used 2.03 cores, 1.60 with only the tick at 5 ms, and 1.70 with only the workers
cut to 3 (one run each). The longer tick adds 1.5 ms to mean latencies, so it is the default only above an estimated load of one core.

What remains of `incident.yaml` at 120,000/s is 3.1 cores: 41% writing events, of which a third is the text of plug-in records, 18% building
and scheduling requests, 13% relays, 6% gRPC and 4% the scheduler. Garbage collection is 2%. An event loop for the relays and exporting
without a copy would each save about 4%, and were not built.

On 6 virtual machines with 4 cores and 40 agents each, `fleet-production.yaml` scaled to 240 hosts and 7,200/s has the traffic per host of
120,000/s. The generators used 0.5 core each and were at most 22 ms late. With 4 agents on one core and 1,400/s they used 0.18.

## Results that went missing

The exchange waited 20 s for a machine, which a late generator exceeded, and each result was a file to collect from its machine. Machines now send
heartbeats and are waited for while they do, and machine 0 merges the results. It also chooses the start once all are ready, which replaces a
guessed delay of a minute: 6 machines took about 54 s for a scenario of 37 s, including the start of the coordinators.

Per-host lag is a count, a sum and a maximum. A sketch per host and machine would be 4 million sketches on 1,000 machines.

## Wrong guesses

**The first `attributes` payload compressed too well.** With the listed random values, an IPv4 peer and 11 attributes,
fastest zstd shrank 500-byte spans 7.3 times, and their payload alone 9.8 times. The format's bound of 7 can be read as
either, so the generator meets the stricter reading: an IPv6 peer address, one constant attribute fewer and three status
codes. Whole 500-byte spans now shrink 5.6 times with zstd and 4.2 times with minlz, so history figures are conservative.
A test of five sizes passed while a 115-byte span, which ended inside a constant key, shrank 7.4 times; the test now sweeps
the sizes from 100 to 8,000 bytes.

**Polling is not free.** Readable latency first polled every 4 ms for 50 requests/s per phase. Each poll is a linearizable
read, and with `ingest: otlp` each sample is pending for 6 s. It now samples 20 requests/s per phase, and the interval
follows the recent latencies. Its batch also had no byte limit: in `wide-fanout.yaml` one timeout made the next batch
larger, and no poll succeeded again.

**Ordering triggers alone does not keep causal order.** At first workers were independent, and the last to finish a tick
submitted all of its triggers. On a starved machine at 200,000 triggers/s the slowest worker fell 23 s behind, partly
because it also did all the submitting. The others kept writing in real time, so hosts of one request saw it seconds apart,
and the coordinator's comparison of ages no longer held. Each worker now submits its own triggers, and the lead is bounded.

**A lower priority for the nodes is no general cure for a late generator.** With the cluster saturated at 200,000
triggers/s, the generator got 1.8 cores and fell 29 s behind; with the nodes at niceness 10 it used 5.7 cores and stayed
within 0.6 s. Neither run was valid. But that niceness also starves the hot agents, so `--node-niceness` defaults to 0.
