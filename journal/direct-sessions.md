# Direct sessions by byte rate

## Problem

Span data that passes a gateway crosses the network twice: 82 KB for a trace of 100 KB, against 62 KB with a session to every coordinator
([gateways.md](gateways.md)). Direct sessions on all hosts tripled the packets, and each coordinator sent each agent the whole feed.

## Options

The pins of such a trace are about 1 KB each, so the size of a pin is no criterion. What counts is the bytes that a host sends one leader in a tick. At about 1.2 ns per
forwarded byte and 15 µs for two more frames, a coordinator breaks even at 12 KB, or 300 KB/s. In the full-size storm we estimate that hosts with a fifth of the bytes reach that.

| Option | Verdict |
|---|---|
| Only fetched data goes directly | Not built. It needs no order, but inline data is nearly all of the bytes. |
| Reports go directly, the session stays at the gateway, and the agent acknowledges a batch once the leaders have confirmed them | Not built. No move would lose anything, but one slow leader would make the host a straggler of all shards. |
| **The agent moves its sessions while its rate is high** | Built, as `--direct-sessions-rate`. An agent with only a direct session now gets only that coordinator's shards. |

## Result

`full-size-traces.yaml` at 12,000/s for 14 s, nodes on 11 cores of a 32-core EPYC, without TLS, three alternating runs. Every trace was complete.

| | Coordinator µs per trace | Loopback bytes, with the check | Pin p50, ms | Answer p99, ms | Coordinator RSS, MB |
|---|---|---|---|---|---|
| Gateways | 206; 222; 227 | 32.8 GB | 120 to 123 | 646 | 487 to 564 |
| Direct from 300 KB/s | 214; 222; 230 | 30.1 GB | 103 to 111 | 1,620 | 847 to 918 |

It saves 16 KB per trace and no CPU time. We had expected 5%. A move loses the reports in flight and makes the host repeat every pin, at the start of the storm.

The same for 24 s with TLS, after the status had moved to read time:

| | Coordinator µs per trace | Refused of 287,180 | Pin p50, ms | Answer p50; p99, ms |
|---|---|---|---|---|
| Gateways | 255; 292; 315 | 0; 3,728; 0 | 103 to 130 | 308 to 354; 433 to 508 |
| Direct from 300 KB/s | 272; 277; 286 | 663; 0; 0 | 95 to 101 | 279 to 284; 539 to 672 |

The move is now cheaper, and the median CPU time 5% lower, which is within the noise. The switch stays off by default, because on a large fleet it opens
connections at the start of a storm and lengthens the feed's interval. Whether it pays where the network binds needs real machines.
