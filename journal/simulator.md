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
| How do goroutines share the work? | Each owns hosts and filters all arrivals, as a machine does. One lock per tick. | One builder that sends events to writers: a second code path, and a cache transfer for each event. |
| How does a machine skip requests? | It draws the hosts before the tree, and builds the rest only if one is its own. The sequence of hosts does not depend on the tree, so the distribution is unchanged. | An arrival process per machine would make the cost constant, but the machines of one request could not agree on it. |
| How does the checker find a span? | The span ID is an invertible hash of visit and index. It regenerates the span and compares bytes. | A record of spans or of their hashes: gigabytes, on other machines. |
| Causal order between goroutines | A trigger waits until every worker has finished its tick, and no worker leads another by more than 20 ms. | A full barrier per tick: late workers would catch up at one scheduling delay per tick. |

The cost of skipping still grows with the fleet's request rate: about 1 µs per request on one of 100 machines, which
includes building the requests that do visit it. That is 0.14 core at 140,000 requests/s.

## Measured changes

| Change | Before | After |
|---|---|---|
| Lognormal counts from an alias table in place of `Erfinv` and `Exp`, and a branch-free alias lookup (`BenchmarkFleetRequest`, alternating) | 1,400, 1,931, 1,840 ns | 910, 957, 1,599 ns |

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
