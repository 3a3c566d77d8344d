# Fleet runs: what grows with the fleet

The first runs used virtual machines with 8 cores and 32 GiB (AMD EPYC), real disks, mutual TLS and 3 replicas. Their network
is an overlay that runs in user space on the same cores, with a round trip of about 3.4 ms and a 60,000-byte MTU. Each
row is one run with its own seed. `docs/fleet.md` has the current figures.

## First, 16 machines

Ten machines ran agents. Rates are a tenth of `fleet.yaml`, and the storm lasted 15 s.

| Hosts | Coordinators | Offered/s | Complete | Pin p99, steady / storm | Coordinator cores | Agent cores |
|---|---|---|---|---|---|---|
| 400 | 3 | 6,000 | 100% | 74 / 224 ms | 9.1 | 24.9 |
| 4,000, no background | 6 | 6,000 | 100% | 93 / 392 ms | 15.8 | 36.7 |
| 400 | 3 | 24,000 | 52% | 103 ms / infinite | 11.9 | 18.5 |

**Batches disappear.** The budget for a host pin was a few microseconds, which assumes batches. Every coordinator has a
connection to every agent, so 1.3 million pins/s over 4,000 agents and 40 coordinators is 8 per second on a connection.
The first row cost 71 µs of coordinator CPU per host pin: socket writes 18%, reads 17%, the traversal loop 17%, the
scheduler 12%, segment files 10% and the Raft log 9%. Delaying messages cannot restore batches: two per write would need
about 100 ms on each hop of a path of up to 24. So the fleet's capacity comes from the coordinator count.

**Idle connections.** With 3,200 idle agents a coordinator used 0.8 core, or 250 µs per second and connection, and about
100 KB per connection. Each heartbeat was acknowledged from a timer of its own; it is now acknowledged inline.

**Overload was admitted.** In the third row the backlog reached several seconds, more than a hot host's history, and 2.6%
of the accepted storm traces lost spans. They were marked incomplete. `journal/admission.md` has the fix.

**A broadcast was linear in the fleet for each trace.** In a run in which a fifth of the agents had failed to start, 15%
of traces broadcast, and listing the hosts that had not replied took 19% of coordinator CPU. That wait is now constant.
The run was invalid, and its 8 s drain was shorter than the 20 s wait for a silent host, so 36,763 traces counted as unfinished.

**Port allocation.** Those agents failed because the launcher's free ports were in these machines' ephemeral range, and
the first agents' outgoing connections took them.

## Finding hosts on real machines

[finding-hosts.md](finding-hosts.md) has a later comparison of all three options.

This repeats two options of `journal/finding-hosts.md` (commits `35283c3` and `ee05d79`) with 400 hosts, 6 coordinators
and three sites, at 200 and then 6,000 triggers/s. All six runs were 100% complete with no violation.

| Round trip between sites | Traversal, pin p50 / p99 ms: steady; storm | Broadcast only | Agent CPU s: traversal; broadcast |
|---|---|---|---|
| 3.4 ms | 38 / 125; 60 / 166 | 63 / 111; 76 / 153 | 303; 381 |
| 5 ms | 46 / 101; 74 / 162 | 67 / 116; 76 / 150 | 305; 385 |
| 80 ms | 354 / 889; 384 / 805 | 284 / 376; 290 / 460 | 303; 379 |

The order matches the simulated network: traversal has the lower median within a region, and a broadcast halves p99 at
80 ms. The broadcast cost a quarter more agent CPU and a ninth more coordinator CPU at only 400 hosts. The root hint was
not run here, because the library does not carry it.

## Then 178, 226 and 450 machines

**Wrong guess: cores would bind.** From the first runs we sized 66 coordinators for 120,000 triggers/s. But the overlay
carried far fewer packets per machine than the cores could have handled. All rows have 4,000 agents.

| Coordinators, shards, agent machines | Change | Offered/s | Result |
|---|---|---|---|
| 66, 132, 112 | | 120,000 | Collapse: Raft streams timed out, agents reconnected, and most coordinators were still busy a minute after the storm. The check did not finish in our time limit, so this run is unverified. |
| 66, 66, 112 | No heartbeat on a connection that has just answered; releases wait up to 1 s for another frame | Ramp to 60,000 | No refusal up to 30,000/s, and 49,000/s at the top. No collapse. |
| 66, 66, 112 | `GOMAXPROCS` scaled, 4 or 8, on a third of the coordinators each | 60,000 | 48,800/s. A coordinator accepted 12,277, 12,326 and 11,722 triggers: no gain. |
| 126, 126, 100 | More coordinators | 60,000 | Worse: about a third refused. We stopped the run after 25 s of storm. |
| 150, 150, 300 | Smaller machines; a hot host's connections are paced from 60 messages/s in place of 250 | 60,000 | 59,721/s, 99.53% complete. |

The second and the last row each changed several things at once, and 120,000/s was not repeated. So neither the gain of
each change nor the behavior at twice the capacity on this network is known.

**Wrong guess: the coordinators were saturated.** Doubling them lowered goodput. Each added coordinator adds a connection
and heartbeats to every agent, and lowers the rate on each connection of a hot host, which then never reached the pacing
threshold. The machine of a hot host was the limit, and every shard waited for it.

**The check.** A batch of trace IDs in time order went to every shard, with about 6 IDs each. The checker now sorts a larger
range by shard. It is still uneven: a request is checked where it was triggered, so the machines of hot hosts read 80% of the
storm. They took 82 s for `fleet.yaml`, and our time limit cut them off in the one full-size run at 60,000/s.

## With gateways

The full mesh caused all three costs: unbatched pins, heartbeats and broadcast passes. [gateways.md](gateways.md) replaced
it, and the check is now even ([simulator.md](simulator.md)). Clocks had been up to 100 ms apart, which had inflated the pin
latencies above; these runs synchronized them. All rows are `fleet.yaml` with 4,000 agents on 100 machines.

| Commit | Change | Coordinators | Offered/s | Complete | Packets/s per coordinator |
|---|---|---|---|---|---|
| `82267a9` | Gateways | 42 | 120,000 | 90.3% | 36,000 |
| `82267a9` | Invalid: we started it 2 s late | 42 | 60,000 | 99.47% | 34,000 |
| `be3bfdc` | The four changes below | 42 | 120,000 | 98.2% | 25,000 |
| `be3bfdc` | | 42 | 60,000 | 100% | 24,000 |
| `be3bfdc` | Without the two machines with most packet loss | 40 | 120,000 | 97.9% | 25,000 |
| `311651a` | Single TLS records again, CUBIC, other machines | 56 | 120,000 | 99.05% | 28,000 |

The four changes were measured only together, because each run is expensive. Their separate symptoms were:

- **Link packets grow with the coordinator count.** Links of a large cluster now batch for 20 ms instead of 10.
- **Admission refused at the network's unloaded storm latency**, because it counted traces that only waited for their segment.
- **All replicas merged their index in the same second**, and coordinator CPU rose from 1.9 to 3.6 cores. This may also be the
  unexplained slowdown of the 450-machine run. Merges now pause. A smaller peak remains at the same moment, with pin
  p99 at 1.0 to 2.4 s, so merging was not the only cause.
- **TLS writes one packet for each 16 KiB.** We batched seven records per write. That was a wrong guess: see below.

**Wrong guess: two bad machines.** Without them, four others lost packets. In that run a hot host's machine also ran about ten
times slower for 20 s while it still sent heartbeats. The traces that waited for it raised every shard's load to 3, which
refused even the rare name. A trace now leaves the backlog once a host has not answered for 4 s.

## Network overload with 100 KB traces

Five coordinators, 15,000 triggers/s offered for 20 s, a 6 s drain. Rows with the same letter shared their machines.

| Machines | Code | Congestion control | Goodput/s | Pin p99 | Violations |
|---|---|---|---|---|---|
| A | `9083355` | BBR | 11,163 | 2.6 s | 0 |
| B | Credit limit on congested links, batched TLS records | BBR | 7,839 | | 17,544 `unfinished` |
| B | The same | CUBIC | 9,827 | 3.1 s | 1,610 `unfinished` |
| C | Also counts traces that await data as backlog | BBR | 6,416 | 2.0 s | 0 |
| C | The same without the credit limit | BBR | 7,962 | 3.2 s | 0 |
| C | With the credit limit | CUBIC | 8,704 | 1.6 s | 0 |

The violations were a regression: with the credit limit, pins answered quickly and their data waited for a fetch, which
admission saw only as a small byte backlog. Up to 78,000 traces piled up, and the last finished 9 s after the drain.

Batched TLS records showed no gain, and every run with them carried a quarter fewer bytes than A, so they were removed
(added in `6e2385e`, removed in `e3432f2`). The machines differed, so that is no proof of harm. The credit limit stays: a
late pin loses spans, and a refusal is explicit.

## Next

At 120,000/s and with 100 KB traces, a tenth of the coordinators refuse while the median load is 0.1. A leader already hands
over when its disk is slow. Doing the same for a slow network, and moving agents off a slow gateway, was not built.

## Figures of release `a31326f`

### Storms

Each run had 100 agent machines. In each run of `fleet.yaml`, a coordinator lost power at the peak. It returned after
10 s in the first row, and did not return in the others.

| Scenario and rate | Commit, seed | Coordinators | Goodput/s | Complete in the storm | Pin p99 ms: steady, storm, loss | Cores: coordinators, agents |
|---|---|---|---|---|---|---|
| `fleet.yaml`, 60,000/s | `be3bfdc`, 62 | 42 | 59,995 | **100%** | 116, 539, 573 | 67, 71 |
| The same with `ingest=otlp`, `drain_s=45` | `be3bfdc`, 63 | 40 | 59,978 | **99.987%** | 408, 539, 963 | 66, 117 |
| `fleet.yaml`, 120,000/s | `be3bfdc`, 122 | 42 | 117,844 | 98.19% | 128, 1,130, 1,408 | 84, 90 |
| The same; a hot host's machine stalled for 20 s | `be3bfdc`, 123 | 40 | 117,512 | 97.91% | 133, 1,901, 1,588 | 81, 89 |
| The same, shortened to a 60 s storm | `311651a`, 124 | 56 | 118,819 | 99.05% | 198, 1,274, 1,043 | 101, 90 |
| `fleet-full-size.yaml`, 60,000/s | `311651a`, 65 | 56 | 58,800 | 98.04% | 133, 1,353, none | 83, 52 |

The first row is 1.29 million host pins/s and 309 MB/s of spans, and the last is 5.8 GB/s. Of the storms at 120,000/s,
0.04 to 0.4% were marked incomplete and the other misses were refusals. In the last row every accepted trace was complete,
and 0.26% of the rare trigger name was refused. The runs with 40 coordinators omitted two machines that had lost many packets.

![Pin latency over time in the first row](fleet-latency.svg)

| Scaled down | `fleet.yaml` | `fleet-full-size.yaml` | Production |
|---|---|---|---|
| Agents; per machine | 4,000; 40 | 1,000; 10 | 4,000; 1 |
| Buffer per host | 32 MB | 128 MB | 1 GB |
| Shortest history | 5 s; 2 s at 120,000/s | 18 s | 20 s or more |
| Background spans per host | 1.6 MB/s | 3.2 MB/s | 50 MB/s |
| Requests with calls | 22,000 to 140,000/s | Only the triggered ones | 2,000,000/s |
| Trace size | 5 KB | 100 KB | 100 KB |

A short run at `311651a` spread the 4,000 agents over 422 machines with one core, with 8 coordinators of 4 cores. At 5,000
triggers/s for 10 s, every trace was complete and pin p99 was 889 ms. No run reached 1,000 machines.

### What binds

**The network of the slowest coordinators binds.** In the last two runs, 6 and 4 of the 56 coordinators refused most of
what was refused. They retransmitted 26 to 170 packets/s against under 10 elsewhere, or lost over a core to other
tenants. The median shard's load was 0.1, a coordinator used about 2 cores, and its disk wrote under 170 MB/s.
Retrace does not move a shard's leadership away from a slow network.

To measure capacity, `fleet-full-size.yaml` ran at `9083355` with 25 hosts and 3,000 triggers/s per coordinator, for 20 s.

| Coordinators | Agent machines | Goodput/s | Span MB/s | Share of linear growth from the row above | Pin p99 |
|---|---|---|---|---|---|
| 5 | 13 | 11,163 | 1,072 | | 2.6 s |
| 10 | 25 | 20,760 | 2,039 | 0.93 | 2.2 s |
| 20 | 50 | 33,422 | 3,290 | 0.80 | 1.6 s |

![Goodput against coordinator count](fleet-scaling.svg)

The busiest coordinator then received and sent about 500 MB/s in total. That build did not send breadcrumbs ahead of span data on
a congested link, as Retrace does now. In one pair of runs with 5 coordinators, doing so cut pin p99 by a third and goodput in overload by a fifth.

## Mixed fleets

These runs came before those of release `2ede818`.

| Run | Result |
|---|---|
| `fleet-production.yaml` scaled to 560 agents, 6 coordinators and 17,085/s | 98.3%, with refusals after leadership moved for a delay of 35 ms |
| `fleet-full-size.yaml` scaled to 214 agents, 6 coordinators and 12,845/s | 100%, pin p99 252 ms. The same rate per coordinator failed on 28, so scaling down hides the slowest machine. |
| `fleet-production.yaml`, rising to 120,000/s, with 6 cores per coordinator and no choice of agent machines | Invalid: 18% of the spans were late, by up to 66 s. Goodput peaked near 57,000/s. 213,662 traces finished after the 20 s drain. 21 omitted a host; the cause was not established. |

A coordinator's profile in the last run was flat: 43% in the event loops, 15% in system calls, 4% each in restoring parked traces and in
finding the sender of a message, and 3% in encoding the host registry. Those three were not optimized.

## Figures of release `2ede818`

The code was `eabda88`, or `34742b3` at 120,000/s, with seeds 1301 to 1306, a storm of 60 s and no restart of a leader. Coordinators had 8 cores, and the agents
ran on the fastest 80 or 90 of 100 machines. In the incident, 40 hosts crashed, 41 were slow for 45 s and 50 were cut off for 48 s.

| Scenario, offered rate | Coordinators | Target | Result | Pin p99 | Met |
|---|---|---|---|---|---|
| `fleet.yaml`, 60,000/s; one coordinator at 100 Mbit/s, 2% loss and 20 ms for 25 s | 42 | 99.9% complete | 99.98%; its shards moved within 3 s | 805 ms; 279 ms before the storm | Yes, except 100 ms before the storm |
| `fleet-production.yaml`, 60,000/s | 42 | 99.9% | 99.31%; 0.66% refused | 821 ms | No |
| The same, 120,000/s | 42 | 99.9% | 38%, or 46,000/s; invalid | Unbounded | No |
| `fleet-incident.yaml`, 60,000/s | 42 | 99.9% of unaffected requests whole, and of unrelated ones complete | 99.97%; 99.98% | 3.3 s, broken hosts included | Yes, except 1 s |
| `fleet-full-size.yaml`, 60,000/s | 28 | 99.9%; per trace 100 KB of network and 40 KB of disk | 91.2%, or 5.4 GB/s; 144 KB; 33 KB | 1.4 s | Only the disk |
| `true-size-slice.yaml`, 1,464/s | 3 | 99.9% | 100%, with at least 56 s of history | 279 ms | Yes |

The run at 120,000/s had late generators, and 7,544 of its traces finished after the 45 s drain. The others were valid and had no
violation. In the incident, 2,246 of 3.8 million traces finished more than 40 s after their trigger, the samples after up to 54 s.
The other scenarios have not been run at 120,000/s on this version.

- **`fleet-production.yaml`: coordinator CPU.** 60,000/s took 95 cores in all, and the overlay's share comes on top. At 120,000/s
  traces then wait for longer than the 0.8 s that the hottest 64 MB buffer holds, so goodput falls below the 60,000/s run's.
- **Pin latency behind proxies: the feed.** Its interval is 200 ms at 4,000 hosts.
- **`fleet-full-size.yaml`: bytes.** Each coordinator received 160 MB/s and sent 120 MB/s, and most refusals were for the backlog of
  bytes. Every accepted trace was complete. [`--direct-sessions`](../docs/agent.md) saves one of the hops, for more packets.

A 9 KB trace of `fleet-production.yaml` cost the coordinators 1.6 ms of CPU, 53 KB received, 60 KB sent and 21 KB of disk. The advice for a whole storm was 48 coordinators.

## The independent check on real machines

Six coordinators and four machines with four agents and one `promises record` client each, with mutual TLS. Both runs had a power loss of one
coordinator, one-way partitions of a coordinator and of an agent machine, a disk at 40 operations per second, a replaced machine, two agent
restarts (one without its buffer), an agent machine one hour ahead, and a step of one hour in a coordinator's clock.

| Commit | Further power loss | Requests | Silently partial, lost, unfinished or wrongly confirmed | Whole but `incomplete` at the end | `invalid_response` |
|---|---|---|---|---|---|
| `34742b3` | All six | 184,000 | 0 | 30,020 | 14,954 |
| `145b81a` | Three | 36,000 | 0 | 7,051 | 0 |

`promises check` failed in both runs with `wrongly_incomplete`, because a record of an outside cluster lists no faults. A separate count of the entries
in `missing` found that hosts without a fault were listed only for dangling records or `not_found`, except for 25 reads with `unreachable` in the first run.
Those were not explained. The sampled `invalid_response` cases were the documented 429 of the read budget, during faults. The checker does not accept it.
Reads that wait for an unreachable shard probably hold their reservations.

## The merged feed on 21 coordinators

The target is `fleet-production.yaml` at 120,000/s on 21 coordinators of 8 cores. **It was not reached.** Each row is one valid run with seed 13, mutual
TLS and a storm of 30 s that includes its 5 s ramp, unless noted. Rows with the same letter shared their machines. The machines differ by up to a
factor of 2, and their overlay network takes 1.3 cores of each coordinator. The full size has 4,000 agents on 100 machines. A third is 7 coordinators and 1,333
agents with 200 services on 33 machines, where 40,000/s is the same rate per coordinator. Agent machines had 4 cores, or 5 in C and D. In A and B
the data was on a loop device, which cost up to a core; later runs used the disk directly.

| Machines | Commit | Size, shards | Offered/s | Storm name complete | Goodput/s | Pin p99 | µs per trace | Violations |
|---|---|---|---|---|---|---|---|---|
| A | `38093c6` | Full, 42 | 120,000 | 8.2% | 7,903 | Infinite | 7,139 | 268,578 |
| B | `c9926bb` | Third, 14 | 20,000 | 99.998% | 20,018 | 347 ms | 760 | 0 |
| B | `c9926bb` | Third, 28 | 40,000 | 63.4% | 24,265 | 2.4 s | 919 | 0 |
| C | Nearly `887e47e` | Third, 14 | 40,000 | 99.899% | 39,995 | 620 ms | 525 | 0 |
| C | The same | Third, 28 | 40,000 | **99.998%** | 40,039 | 469 ms | 526 | 0 |
| D | `887e47e` | Full, 42 | 120,000 | 61.9% | 70,846 | 1.6 s | 783 | 89 |
| E | Nearly `58153fa` | Full, 42 | 120,000 | 48.3% | 53,356 | Infinite | 1,030 | 663 |
| F | `66dcd9f` | Full, 84 | 120,000 | 65.9% | 75,808 | 1.0 s | 694 | 1 |
| F | `66dcd9f`; 65 s, a coordinator killed for 10 s | Full, 42 | 60,000 | 98.8% | 59,299 | 983 ms | 660 | 0 |
| F | `30e5657` and change 7; 25 s | Full, 84 | 120,000 | 55.9% | 61,225 | 4.3 s | 865 | 4 |

In E, other tenants took 3.5 of one coordinator's 8 cores. F therefore used the fastest 21 of 26 and 100 of 104 machines by a CPU test of 3 s, with the
hottest hosts on the fastest. That test did not exclude agent machines that fell behind later. Violations were `unfinished` in the last row, mostly so in the
first, and otherwise `lost_after_acceptance`. The single one in F is unexplained: a plug-in host with 3.8 s of history lacked a span that it had received 1 s before the
acceptance, and the trace did not list that host.

### What bound, in order

Several changes went into each run, so none has a figure of its own beyond its symptom.

| | Symptom | Change | Afterwards |
|---|---|---|---|
| 1 | Agents of a cluster that was starting dialed all 21 addresses twice a second. Handshakes took 3 cores of each coordinator for 8 s. | The retry delay grows with the address count, and an agent first dials three. The runs also start agents only once the cluster is ready. | No such peak; that order alone may explain it |
| 2 | In that peak 7 of 21 nodes called their network slow in one second, and shed all leaders and agents for 2 minutes. | Only a node above the slowest fifth of its peers can be slow. | At most 3 |
| 3 | One tick's reports exceeded the 256 KiB from which a link was congested. Matches then came without spans: 10,000 fetches/s per node against 1,500. | Only bytes behind a write count. The leader's fold and the frame buffers changed too. | B to C |
| 4 | Delays of 160 to 220 ms at the end of the ramp moved leaders and agents. A new leader of 20,000 traces sent up to 210,000 pin requests/s, and its node became slow in turn. | A busy node needs a sum of delays of 100 ticks. Four shards per node. | Three nodes still moved in E, none in F |
| 5 | The agents of one gateway have a pin per trace, so 250 ms of delay at any gateway was host lag on every shard. | The first 400 ms of an ack's delay are not lag. | Host lag still caused nearly all refusals in F |
| 6 | A write of a segment took 390 ms, so four at once carried only the 40 MB/s that one of 42 shards needs. | Eight at once. | Almost no refusal for bytes in F |
| 7 | Hot agents dropped spans at 0.25 core on idle machines, most of all behind the gateways with the most traffic. Their reader wrote its answers itself, and while it waits for the network the ring cannot evict. | The writer goroutine takes answers above 32 KiB. | **Not shown.** In the last run the generators of two hot hosts' machines were late, and those two hosts lagged by up to 4.8 s. |

A second processor for an agent from 0.4 cores was also not shown to help: the profiled hot agent stayed below that.

### What bound at `66dcd9f`

**Host lag, from the hottest hosts.** In F the coordinators had 3 to 4 idle cores and link delays of about 20 ms, and no leader moved under load. They accepted over
100,000/s for up to 4 s at a time. Then the lag passed its target, admission refused up to 95% for 2 to 3 s, and the cycle repeated. Seven hosts each have
14% of the traces, which is 17,000 pins/s and 12 MB/s on one connection, with 1.4 s of history in 64 MB. A third of the size hides this: its hottest hosts have
about half that pin rate and 3.5 s of history. The rendezvous hash also puts two of the seven on each of two gateways, and the busiest gateway carried 1.5 times the mean.

**The network is next.** At a third of the size a coordinator received 250 MB/s and sent 215 MB/s, of which the feed was 38. At full size the feed is 114 MB/s, so a
coordinator must send about 290 MB/s. The highest seen was 306. From the counters, a trace is 14.6 KB of reports, 8.2 KB of stripe before parity and 2.5 KB of segment.

**The restart** refused 5,088 triggers in its first 5 s. Another 29,266 were refused 11 to 13 s after the kill, when the node had returned, on shards of all nodes.

**CPU** at 526 µs per trace: event loops 30% (folding 10%, scanning spans 7%), system calls 20%, compression of stored spans 5%, collection 3%. The target is 300.

## The last runs on 21 coordinators

[docs/fleet.md](../docs/fleet.md) has the method, and the results of these runs except the incident, which the next section repeats. The figures per coordinator are typical samples during the storm.

| | 60,000/s | 90,000/s | Incident | 1,000 machines |
|---|---|---|---|---|
| Commit | `139e441` | `139e441` | `139e441` | `02988d1` |
| Refused as `overloaded` | 11,093 | 1,513,710 | 1,849,248 | 526,476 |
| Main causes | `bytes`, `traces`, on one node | `traces` | `host_lag` | `traces`, `bytes` |
| Accepted but `incomplete` | 123, all whole | 2,314 | 964,349 | 691 |
| Complete traces/s | 59,837 | 64,726 | 13,476 | 51,270 |
| Cores of all coordinators | 46.4 | 51.1 | 38.9 | 46.8 |
| Idle cores of a coordinator | 4.0 | 3.6 | 4.8 | 3.8 |
| Retransmissions/s, median node | 20 | 50 | | 100 |
| Trigger to readable, p99 | 10.6 s | 14.0 s | 14.3 s | 31.3 s |
| Pins left after the drain | 1 | 578 | 0 | 281 |

**Admission by host lag fails the incident.** It was added so that lagging hot hosts lose no spans in overload, and it had not run with broken hosts on a
fleet. Refusals began at 16 s and came in cycles of up to 55,000/s until the storm ended. The 41 slow hosts, one of them hot, were slow from 15 to 60 s. The partition began at 16 s,
but silent hosts do not count as lag, so the slow hosts are the probable cause. No run separated the two. The rule sums the pin shares of all lagging hosts, and cannot
tell hosts that lag because of the load from hosts that would lag at any load. The partition was declared for 0 to 62 s and lasted from 16 to 56 s, so slightly too few requests count as unaffected.

**Host lag no longer binds in overload.** At 90,000/s it caused about 2% of the decisions, and the backlog of traces over 90%. Goodput was below the 75,808/s of
`66dcd9f` at 120,000/s, on other machines and with a storm twice as long.

**On 1,000 machines** the simulator stayed valid with one core for four or five agents: no span was more than 51 ms late, and the check took 38 s. The coordinators were slower
to write span data to each other, and two leaderships moved during the storm.

## The incident with a host's share of pins averaged over 3 s

The share was averaged over 2,048 keys, or 34 ms of a storm. A slow agent matches the traces of its late input at once, so its share could reach 1, and one such host
could make every shard refuse. `afa820a` averages it over 3 s. The second run has the same flags, seed and cluster shape. It is one run, on other machines, and
includes the other commits since `139e441`.

| | `139e441` | `257e36c` |
|---|---|---|
| Unaffected requests whole: storm name; steady name | 51.0%; 99.90% | 89.7%; 99.78% |
| Unrelated requests complete | 49.0%; 99.95% | 92.2%; 99.92% |
| Refused as `overloaded` | 1,849,248 | 281,665 |
| Main cause | `host_lag` | `traces`, 96% of decisions; no `host_lag` |
| `lost_after_acceptance` | 0 | 690 |
| Records that did not reach a buffer | 791 | 2,406,906 |
| Pin p99; trigger to readable, p99 | 1.4 s; 14.3 s | 2.0 s; 47.6 s |
| Cores of all coordinators; largest resident memory | 38.9; 1.7 GB | 64.5; 3.2 GB |

**The `host_lag` refusals are gone, but the run misses the target and has violations.** Refusals for overload began after the coordinator was killed at 50 s and peaked at
39,000/s at 64 s. Of the violations, 651 were triggered from 52 to 57 s and 39 from 64 to 66 s. In the four samples a host with 2.5 to 4.2 s of history overwrote a span, and
the trace lists that host. The first run met the kill with half of the storm refused. The causes of the backlog and of the dropped records were not isolated.

## A fifth of the fleet

`c64fd4d` ran on 5 coordinators of 8 cores with 20 shards, TLS and disks. It had 800 hosts on 20 machines, 120 services, 8 hot hosts and a storm of 60 s. One valid run each, with no violation.

| | `fleet-incident.yaml` at 14,300/s, with no partition | `fleet-production.yaml` at 21,400/s |
|---|---|---|
| The same rate per coordinator as, on 21 | 60,000/s | 90,000/s |
| Storm name; steady name | 99.971%; 100% of unaffected requests whole | 85.9%; 99.90% complete |
| Pin p99 | 334 ms | 1.5 s |
| Coordinator CPU per trace; largest resident memory | 775 µs; 1.2 GB | 679 µs; 2.4 GB |

The shortest history in the incident was 6.4 s, against under 3 s at full size, so this does not show that the losses on hot hosts are gone.

The second run's load on one machine, with 400 hosts, loopback, tmpfs and no TLS, completed every request at 283 µs per trace. So 60% of the fleet's figure
comes from its cores, network, disks, TLS and twice the connections. No run separated those.
