# Gateways: restoring batches in a large fleet

## Problem

With a connection from each of 4,000 agents to each coordinator, a host pin cost about three packets and 120 µs of
coordinator CPU, against 10 µs on one machine with 128 agents. More coordinators made the batches smaller still
([fleet.md](fleet.md)). 60,000 triggers/s needed 150 coordinators and missed 99.9%, and 120,000/s collapsed.

## Options

| Option | Verdict |
|---|---|
| Delay messages until a connection has a batch | Calculated: 100 ms per hop for two messages per frame. |
| The gateway routes an agent's messages by shard | Not built. An answer to a deposed leader would reach the new one, which takes a report to be no older than its own request. |
| Leaders choose among a host's gateways | Not built. Two paths would be live at once, with the same problem. |
| **Sessions: the agent opens a virtual connection to each coordinator through one gateway** | Built. It keeps the rule that the engine already had: messages are lost only when a connection is replaced. |

A cluster of three coordinators at first had only direct sessions, so that a paused follower delayed nothing. With the feed as the main
path, each of the three then sent every agent its own batch. It now uses gateways too. Alternating runs of 16 s on a shared machine:

| Scenario | Direct: cores of coordinators; of agents; pin p99 ms | One gateway (kept) |
|---|---|---|
| `steady.yaml`, 320 hosts | 2.26; 4.79; 101 | 1.62; 3.67; 169, at twice the machine's load |
| `storm.yaml`, 128 hosts, 20,000/s | 1.98; 3.20; 97 | 1.72; 2.81; 101 |
| `full-size-traces.yaml`, 32 hosts, 2,000/s, two pairs | 1.39, 1.58; 1.92, 2.05; 47, 62 | 1.38, 1.59; 1.76, 1.64; 55, 63 |

## Measurements

A quarter of `fleet.yaml` at twice its rate: 1,000 agents on 25 machines with 4 cores, 9 coordinators, 30,000 triggers/s.
One run each.

| Coordinators | Complete in the storm | Pin p99, steady / storm |
|---|---|---|
| 4 cores, one shard each, data on a loop device; one lost at the peak | 70.4% | 111 / 1,300 ms |
| 7 cores, data on the root disk with the page cache dropped; one lost at the peak | 100% before the loss, 98.9% in all | 78 / 633 ms |
| The same with two shards each and `GOMAXPROCS=6`; no loss | 100% | 78 / 384 ms |

The second row cost 23 µs of coordinator CPU per host pin, and 0.44 packets at the coordinators, Raft and segments
included. Its refusals came from the one node that took over the lost shard and so had twice the load. With two shards per
coordinator, two nodes each get half as much more.

## What decides when to batch

A rate per connection cannot: the hottest host gets about 450 pins/s in normal traffic, and most hosts get under 150/s in a
storm. So a gateway batches on all its connections once it forwards 6,000 requests/s in total.

## Span data that skips the gateway

A gateway receives and sends each span byte, and the leader receives it again, so the coordinators' interfaces carry it three times. With 100 KB
traces, bandwidth bound the fleet. We built the other design, in which the agent has a direct session with every coordinator, and compared both with
128 agents, 12 coordinators and 4,000 traces/s. That is 52 pins/s for each pair of agent and coordinator, near the 43 of `fleet-full-size.yaml` on 28.

Direct sessions cut the bytes per trace from 82.4 to 62.3 KB, and pin p99 from 93 to 42 ms because nothing waits for a batch. Packets rose from 26 to 76, the
agents' cores from 5.1 to 14.6, and the coordinators' from 9.1 to 11.0 (medians of three runs). The fleet's overlay network limits packets as well as bytes, and
small traces gain no bytes, so gateways stay the default and `--direct-sessions` is a switch. Switching by trace size was not built: it would open a
TLS connection for every pair at the start of a storm.

In a profile with 6 coordinators, the hub and its writers took 18% of the processor time, mostly in TLS and system calls. `ReadFrame` allocated 57% of all bytes,
because even a frame that was only forwarded got a new buffer. A gateway now reuses that buffer and copies out the few messages for its own shards. We did not time that change alone.

## Failures found after the first version

An independent review wrote `test/gateway`, which failed for the first five.

- **A late hello replaced a newer session.** "Newest" meant last to arrive, and the two paths have different delays. Eleven
  of 20 agents lost a healthy connection during a start with no fault. Sessions now carry the agent's own sequence.
- **A random process ID could not order two agent processes.** It is now the start time. A coordinator tells an agent whose
  clock was set back which value to exceed.
- **A gateway that was cut off from its peers looked healthiest**, because it had just sent a Routing.
- **A cut between agent and gateway took up to 5 s to notice**, longer than leaders wait for a host. One missed heartbeat
  now moves the sessions.
- **A leader that no gateway reached was never dialed.**
- **An 80 ms round trip was measured as 0**, when an answer was paired with a later heartbeat.
- **Breadcrumbs waited behind span data.** With 100 KB traces at 1.3 times capacity, one node's links lost packets, and
  pin p99 reached 5.9 s. The first version moved large reports to the bulk lane, where they starved. A congested gateway
  now lowers the inline credit of the pin requests that it forwards, and the kernel holds at most 256 KiB of unsent data.

We first meant to close a link after 400 ms of silence. A leader that stalls for that long would then lose all 4,000
sessions and broadcast for every open trace. So silence only marks the peer as a poor gateway, and the link ends after 2 s.
