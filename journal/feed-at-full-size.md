# The agent protocol at full size

## Problem

`fleet-ordinary.yaml` at 60,000 triggers/s on 4,000 agents and 21 coordinators pinned in 302 ms at the median and 728 ms at p99, and answered in 1,274 ms. The feed's bytes nearly tripled during the storm,
and one coordinator's restart stopped the answers of all shards for seconds. Nothing counted the messages, so the coordinators now do.

## What is sent

Sums over all coordinators, from 10 s to 20 s of a later run (seed 31) with a tick of 80 ms. That run is invalid, because up to 3.6 cores of a machine were stolen, and it deferred
most triggers. The reports of this period are those of about 50,000 traces/s. The columns for a trace divide by 60,000.

| Message | Per second | MB/s | Per trace | Grows with |
|---|---|---|---|---|
| Reports, from agents and again on links | 1,200,000; 1,100,000 | 739; 703 | 24 KB | Pins |
| Feed batches to agents | 50,000 | 1,220 | 20 KB | Hosts times keys. A deferred trace has two keys; with none deferred it was 900 MB/s. |
| Releases, on links and again to agents | 1,000,000 each | 34 each | 1.1 KB | Pins |
| Triggers; their results | 60,000 on each hop | 3.7; 0.6 | 0.14 KB | Triggers |
| Sections and replays on links | 28,000 | 19 | 0.3 KB | Shards times gateways |
| BatchAcks; GatewayAcks | 57,000; 16,000 | 0.9; 1.2 | 0.04 KB | Hosts; shards times gateways, and times stragglers in bytes |
| FeedAcks | 10,000, and 150,000 by 60 s | 0.5 to 9 | Up to 0.3 KB | Probably false matches of the filling trigger sets |
| Pin requests | 37,000 | 1.2 | 0.04 KB | Reports without their data |
| Heartbeats, from agents and on links | 11,000; 76,000 | 0.8; 5.2 | 0.1 KB | Hosts times coordinators, once a second |
| Frames: to agents; from agents; on links | 73,000; 69,000; 29,000 | | 2.9 frames | Hosts, per tick |

Two costs can grow as hosts times shards. A GatewayAck lists each straggler, which is every host when the whole fleet lags by 250 ms. And a shard lists its exceptions
by a pass over all hosts after any change of a registration (1.9% of a coordinator). A repeated registration no longer counts as a change; that gain was not measured.

The hub is 15% of a coordinator's profile, or 150 µs per trace, and Raft 3.5%. Of the hub's share, 3.2 points are system calls, 2.1 AES and 1.2 copies. Those follow
the bytes in the first two rows, and the rest is spread over the cache misses of 90 steps that each forward one message. No single item is above 1%.

| Option for fewer bytes | Verdict |
|---|---|
| Reports on direct connections, flushed every 640 ms | Calculated. It saves 60 µs for a trace of 100 KB, adds 66 µs for 2.2 frames, and delays the answer by 320 ms. |
| `--direct-sessions-rate` by default | Not changed. At the 300 KB/s from which it costs no CPU time, we estimate a gain of at most 10 µs and 5 KB per trace. [Direct sessions](direct-sessions.md) has the local runs, and it was not run at full size. |

With traces of 100 KB (`fleet-brief.yaml` on 21, one invalid run) the interfaces bind: the busiest had about 230 MB/s in each direction. The second hop of the reports was 62 MB/s of each direction, and the feed 57 MB/s of the output.
Coordinators received 93 KB per trace. Only direct sessions on nearly all hosts would reach 60 KB, and 4,000 agents on each coordinator lengthen the feed's interval to 500 ms. A rate of 25 KB/s would move an estimated
quarter of the hosts and save a tenth of the bytes. Neither was run.

## Faults that only the full size showed

| Symptom | Cause | Change |
|---|---|---|
| After a gateway's loss, answers of all shards stopped for 2 to 4 s, and after each election those of the shard for 5 s | Any host without a synced session counted as returning. With 25 moves and two upgrades a second, there always was one. | Only a host that lost that gateway, or has not answered in this term, counts. |
| The feed had twice the keys from 50 s on | Each host that reconnected during a renewal of the reserved keys started another round for all hosts. | That host alone gets them, before its replay. |
| The feed's bytes rose by 57% when a coordinator returned | An agent kept its session with that node on whichever gateway had linked first, which then sent it the whole feed too. | Sessions return to one gateway. |
| Granted pins were fetched | A gateway lowered the inline credit whenever 256 KiB waited behind a write, which a lack of CPU causes too. | The write must have stalled for 160 ms, on a node that is not saturated. |

In the later run the feed's bytes per key and agent stayed within 3.8 to 3.9 until the storm's end. With three coordinators on one core, one of them sent 7,251 pin requests in the middle of the peak
with the old rule for the credit, about 3,500 with the 160 ms alone, and 24 with no rule. With the final rule six runs had 29 to 47.

## The path of a trigger and its answer

| Wait, with a tick T | Before | Now |
|---|---|---|
| In a busy service | Up to 20 ms, at a phase of the host | It ends 4 ms before the gateway's phase. |
| In the agent | For the next answer to the feed, in a storm. A frame of 2 KB counted as a storm, which a hot host's releases alone cause. | Only the keys count, and a host with 500 messages/s does not wait. |
| Behind reports, on both hops | All that were queued | One frame |
| In the gateway, and then until the feed | Up to T, then 6/8 T | The same |
| The commit, in the leader's inbox | 37 ms, which often cost another T | It overtakes the inbox, and waits for at most 128 reviews. |
| The gateway's ack | For the next phase, and then the leader's | Written at once, and read within 20 ms |

The local runs shared a busy machine, and had three coordinators on 4 cores with the agents and the generator.

| Change alone | Scenario | Before | After |
|---|---|---|---|
| The ack does not wait | 90 hosts, 3,700/s, a forced tick of 80 ms; admission to first revision, mean ms | 233 | 190; 203 |
| The commit overtakes, and busy hosts do not wait | The same; pin p50/p99 ms | 166/400; 180/334 | 147/273; and 314/672 in a disturbed run |
| Triggers overtake reports | `burst.yaml`, 5,000/s, coordinators on one core; pin p50/p99 ms | 758/1,526; 758/1,620; 758/1,620 | 1,023/2,231, with 1.3% refused; 539/1,108; 620/1,381 |
| The same, before the window followed the network's delay | The same | 907/3,328 | 672/1,827; 646/1,864, with 4% and 2% refused |
| Aligned phases of services and agents | `steady.yaml` on 10 hosts, a forced tick of 20 ms; pin p50 ms | 46; 48 | 49; 50. The next row's wait hid it. |
| Only keys make a storm | The same | 49; 50 | 36; 36. p99 stayed at 80 to 100 ms. |

## What stands in the way

- **The answer waits for the slowest current host of 4,000.** With ten slow hosts and stolen time, a gateway's batch took 150 ms to settle on average, and the age of the current hosts' answers was 430 to 800 ms. Its bound of 500 ms is a promise.
- **The loss of a gateway still stalled answers for seconds** in both later runs, whose agent machines had up to 4 of 6 cores stolen. Probably one of that gateway's own 190 hosts was seconds behind, and it is awaited for 5 s.
  A host that already lagged its gateway could be exempt. No later run had machines as fast as the first, so none shows what the changes of this file gain at full size, apart from the feed's bytes.
- **A missed phase costs a whole tick.** From admission to the feed took 76 to 100 ms on coordinators whose log writes took under 2 ms, and 130 to 230 ms on the starved ones. We estimate that a tick of 40 ms would cost 80 µs per trace.
- **A saturated coordinator has no priorities.** With three on one core, a commit takes about 200 ms, probably because each goroutine on a trigger's path waits in the run queue behind the collection. Limiting the runnable
  bulk work to the processor count was not tried.
- **`steady.yaml` at a pin p99 of 30 ms on one core.** A tick of 20 ms needs 39 ms plus the time to write to 107 agents, and a shorter one [costs 40% more](merged-feed.md#the-interval).
  Sending each batch as soon as all leaders have committed would save an estimated 7 ms. The same frames make an agent pay more for the feed at 2,000 triggers/s than in a storm.
