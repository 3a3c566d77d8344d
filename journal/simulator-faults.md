# Simulator: service faults, disk stalls and export delays

Every run below is reduced, and ran once on 6 cores of a loaded machine, unless the text says otherwise. The figures are a guide only.

## Problem

[The full-size runs](full-size-starting-point.md) had no process that restarts or pauses, no plug-in on a queue and no slow disk.
The report had no acceptance latency or stored rate, and nothing checked a trace's `gap`.

## Design

| Question | Chosen | Rejected without building |
|---|---|---|
| How does a service restart or pause? | A child process owns its queue or connection, and gets a real SIGKILL or SIGSTOP. | Closing the queue in the generator: the agent would see an orderly end and a live process. |
| Which loss does a service fault excuse? | None after acceptance. A visit that would start during the outage goes to another instance. | Exempting the host: that hides losses of its other processes. |
| How does a disk stall? | A seccomp user notification holds the node's system calls. | A delay in the storage code: fault injection would ship in the product, and an old binary could not be tested. |
| When does a stock exporter send? | It holds the spans of requests for its whole interval. | A send whenever a batch fills: background traffic would hide the export delay. |
| Who starts a fleet run? | `retrace-sim fleet run`, the same command on every machine. A failed start ends all machines. | A shell script for each role: it would repeat the simulator's own start-up logic. |

The fleet command ran in 6 network namespaces with TLS, and not yet on separate machines. An error at the start ended every machine within 0.6 s.
About 30 child processes cost 0.9 to 1.0 core. Their transport changed afterwards, and was not measured again.

## Generator cost

Each row has three alternating runs. A digest test shows that the encoded spans are unchanged.

| Measurement | Before | After |
|---|---|---|
| Encoding a span with attributes | 582 to 615 ns | 318 to 414 ns |
| Cores for 6,000 large traces/s | 1.50, 1.71, 1.67 | 1.10, 1.15, 1.03 |
| Cores for 72,000 small requests/s | 1.67, 1.77, 1.64 | 1.67, 1.57, 1.62 |

The last gain is within the noise, and its profile is flat. A `sync.Pool` gained nothing, because the pooled buffers had to grow again.
By extrapolation, 42,000 large traces/s need about 7 cores. That was not run.

## Reduced baselines of `f4a6daf`

That commit has no queue for plug-ins, so they used OTLP. No run had a violation.

| Scenario | Reduced to | Result |
|---|---|---|
| `ordinary.yaml` | 48 hosts, 10 services, buffers of 32 MB, a storm of 7,700/s | 1.2% of the storm complete, 95.7% whole, 3.5% refused. 7,332 stored/s. Answer p50 4.1 s, p99 6.4 s. Pin p99 0.96 s. |
| `burst.yaml` | 32 hosts, 8 services, buffers of 128 MB, coordinators on 1 core, 8,000/s for 15 s | 59.7% complete, the rest refused. 4,616 stored/s. Pin p99 1.2 s. At 5,000/s, 98.4% complete. |
| `disk-stalls.yaml` | 40 hosts, 10,000/s | 99.6% complete. Answer p99 3.8 s. |

After the redesign of acceptance, the same `disk-stalls.yaml` was 100% complete with an answer p99 of 0.96 s.
With one stall of 60 s on a leader, it was 100% complete with a p99 of 0.62 s.
