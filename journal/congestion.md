# Congestion of the coordinators' network

Question for the fleet: can 9 coordinators absorb the brief's storm of 100 KB traces? Each has 444 agents, so the feed alone is 100 MB/s of
the 130 to 300 MB/s that a machine's overlay network sends. One machine's loopback has no such limit.

## The collapse

`fleet-brief.yaml`, 4,000 agents, 9 coordinators of 8 cores, at `c9318a6c`. One run. Half of one coordinator's processor time was stolen.

| Time | Event |
|---|---|
| 9 s | That node's network filled. Its round trips rose to 1 s, and its retransmission timeouts to 3 s. |
| 10 to 30 s | Raft streams, links and agents' connections timed out. |
| From 30 s | About 4 elections and 100 TLS handshakes per second |
| 430 s, 6 minutes after the last trigger | The same. 760,000 traces were still deferred, and one node had sent 745,277 replays. The check could not read the traces. |

The state sustained itself. A new leader repeated the feed from the last written position to each of 4,000 hosts. That included every deferred key since, up to 500 KB
for each host and shard. The replays overflowed the links, whose end caused further replays and elections. The credit window made it worse: it grew with the
hosts' lag, which was the network's own queue.

## Changes

| Change | Reason |
|---|---|
| A new leader asks a host for its position, and omits the deferred keys up to it | It uses no answer to a key from before its term. A replay is then about one window of keys. |
| The heaviest name and the backlog get a share of the window, which follows the delay | Nothing else limited span data to what the network carries. |
| A lag that the network's queue explains neither grows the window nor refuses | Deferral removes it. |
| Few grants while most hosts are behind | Their spans arrived later with no credit, after a revision with nothing in it. |
| [Timeouts follow the round trip](congestion-collapse.md), replays wait for their link, and repeated fragment writes have a budget | Each had added load when the network was full. |

## The signal

The first two runs had 1,000 agents and 15,000 triggers/s on 9 coordinators of 4 cores, with a limit on each node's bandwidth. One run each, and none had a violation.

| Signal and rule | Limit | Refused | Pin p99 | Stored per second in the peak |
|---|---|---|---|---|
| The worst link, 50 ms, integral only | 400 Mbit/s | 1,035 of 490,524 | 2.1 s | 3,167; invalid, 1.0% of triggers were late |
| The same | 700 Mbit/s | 0 | 0.84 s | 6,983 |

The share needed 2 s to fall to the part that was in use, and the store's queue reached 2 s meanwhile. So it is now cut to that part at once, and the store's delay counts too.

**Wrong guess: the worst link.** At full size, at `9666a374`, four of the nine machines had 25 to 50% stolen. Nothing collapsed, but the share stayed near its floor of a sixteenth, and 3.2 million traces
drained at about 4,000/s, so the run was ended. The median delay was under 10 ms. Single links met a retransmission timeout, and each such spike cut the share to the load of that
instant, which was often near zero between two segments. The signal is now the highest median of any node, the target is 100 ms, and the cut is to the recent peak.

**Wrong guess: the worst node.** In `fleet-ordinary.yaml` on 21 coordinators at `a5b61222`, one starved node had a delay of about 100 ms, and all others under 30. Every shard's share fell to 0.2,
and 64% of the storm was deferred. (That run is invalid: agent machines had up to 70% stolen.) The delay of one peer in eight now counts a quarter.

## On 21 coordinators

`fleet-brief.yaml` at `f1351c57`. One run, invalid: 1.2% of the triggers were late. Two coordinators with 60% stolen shed their shards and agents. The other 19 sent and received
200 to 240 MB/s each, which is about the overlay's limit, with 3 idle cores. So the network binds, and the next gain must come from bytes: of the 93 KB received per trace, 26 are the hop from a gateway to the leader.
A plug-in on a starved hot host dropped batches, which is why 32% are not complete.

`fleet-brief.yaml`, seed 16: 4000 agents on 100 machines, 21 coordinators, 84 shards. Valid: false. Violations: 0.

| Requests | dependency_error | slow |
|---|---|---|
| Offered; refused; deferred | 3623004; 0; 1857365 | 139017; 0; 0 |
| Whole; with no gap; complete | 99.990%; 98.986%; 68.423% | 99.995%; 99.581%; 62.037% |
| The same, of the unaffected | 99.990%; 98.986%; 68.423% | 99.995%; 99.581%; 62.037% |
| Rate; stored per second in the peak | missed; 47246 | missed; 1963 |
| Pinned, p50/p99 ms | 376.2/2566.3 | 391.6/2322.1 |
| Answered | 1200.1/2369.0 | 1720.2/2276.1 |
| Stored | 3534.1/39747.5 | 2101.1/4867.0 |
| Status | 10407.3/45720.8 | 8692.8/12711.5 |

| Storing the peak | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Time, s | 87.4, of which 27.4 to drain | 60.0 | The longer of the peak, 60 s, and 5.4 s for 3608920 traces on 168 cores |
| Coordinator CPU per trace, µs | 1100, or 4.4 times the limit | 250 | Given, from unit costs |
| Received by coordinators per trace, KB | 93.3 |  |  |

| Last event for the peak's unaffected requests, s after the peak's end | Machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Pinned | 100 | 1.10 | 1.41 | 3.00 | 1.59 |
| Answered | 21 | 2.22 | 2.76 | 2.78 | 0.02 |
| Granted and stored | 21 | 19.40 | 25.17 | 27.37 | 2.20 |
| Status | 21 | 25.36 | 33.07 | 41.57 | 8.50 |

| From the peak's start until 90% had stored or pinned: median / 90% / highest; sum | Coordinators | Agent machines |
|---|---|---|
| Cores: Retrace | 2.28 / 2.60 / 2.65; 45.7 | 1.46 / 1.81 / 2.85; 150.0 |
| Cores: simulator | 0.00 / 0.01 / 0.01; 0.1 | 0.59 / 0.69 / 1.04; 60.2 |
| Cores: kernel network stack, and other processes such as services with faults | 1.42 / 1.54 / 1.60; 27.9 | 0.12 / 0.21 / 0.48; 11.1 |
| Cores: waiting for disk | 0.18 / 0.26 / 0.39; 4.0 | 0.02 / 0.02 / 0.03; 1.9 |
| Cores: stolen | 0.78 / 2.15 / 5.01; 24.1 | 0.65 / 2.02 / 3.01; 84.9 |
| Cores: idle | 3.23 / 3.87 / 4.07; 66.0 | 3.14 / 4.04 / 4.56; 295.9 |
| MB/s received | 204.65 / 231.94 / 240.74; 3925.2 | 13.37 / 14.11 / 14.63; 1353.0 |
| MB/s sent | 195.36 / 225.99 / 231.25; 3862.8 | 13.30 / 15.82 / 16.38; 1391.3 |
| Retransmissions/s | 72.71 / 114.85 / 126.27; 1608.8 | 3.44 / 27.41 / 74.86; 1011.8 |
| MB/s to disk | 103.01 / 125.36 / 138.85; 1937.2 | 0.81 / 0.90 / 4.29; 88.2 |
| Share of the time that the disk was busy | 0.24 / 0.28 / 0.55; 5.4 | 0.05 / 0.11 / 0.24; 6.7 |
| Speed of one core, MB/s of SHA-512 | 497.41 / 680.94 / 767.81; 10736.9 | 516.02 / 709.03 / 779.45; 53075.3 |

| What coordinators waited for in the middle of the peak | Count | Mean ms | Highest mean of one coordinator |
|---|---|---|---|
| `retrace_coordinator_stage_seconds all_hosts` | 62180 | 1680.6 | 1858.4 on c2 |
| `retrace_coordinator_stage_seconds current_hosts` | 62180 | 838.3 | 1284.2 on c2 |
| `retrace_coordinator_stage_seconds responsive_hosts` | 62180 | 781.1 | 1239.1 on c2 |
| `retrace_coordinator_stage_seconds first_revision` | 7762 | 3209.1 | 5406.3 on c13 |
| `retrace_coordinator_stage_seconds segment_commit` | 6340 | 699.7 | 977.8 on c2 |
| `retrace_store_write_seconds` | 6342 | 573.5 | 817.4 on c2 |
| `retrace_store_received_piece_seconds` | 57689 | 26.7 | 104.5 on c2 |
| `retrace_coordinator_stage_seconds trigger_commit` | 10550 | 123.2 | 149.0 on c2 |
| `retrace_coordinator_stage_seconds segment_open` | 6340 | 93.9 | 105.4 on c0 |
| `retrace_coordinator_stage_seconds inbox` | 62180 | 5.8 | 9.2 on c11 |
| `retrace_coordinator_feed_answer_seconds` | 2631 | 132.9 | 201.7 on c2 |
| `retrace_raft_write_duration_seconds` | 31982 | 3.5 | 23.0 on c15 |

| Phase | Last machines | s after the peak's end | Why |
|---|---|---|---|
| Pinned | machine 42 | 3.00 | a slower machine; speed 0.78 and work 1.15 of the median, 3.0 cores idle and 1.0 stolen, 25 retransmissions/s |
| Pinned | machine 52 | 1.43 | waiting for others; speed 1.06 and work 1.13 of the median, 3.6 cores idle and 0.5 stolen, 1 retransmissions/s |
| Pinned | machine 99 | 1.42 | waiting for others; speed 0.98 and work 0.98 of the median, 4.0 cores idle and 0.2 stolen, 0 retransmissions/s |
| Answered | c9 | 2.78 | a slower machine; speed 1.01 and work 1.00 of the median, 2.3 cores idle and 2.1 stolen, 91 retransmissions/s |
| Answered | c0 | 2.76 | a slower machine, more work; speed 0.86 and work 1.50 of the median, 2.5 cores idle and 1.4 stolen, 86 retransmissions/s |
| Granted and stored | c9 | 27.37 | a slower machine; speed 1.01 and work 1.00 of the median, 2.4 cores idle and 2.2 stolen, 80 retransmissions/s |
| Granted and stored | c17 | 25.99 | a slower machine; speed 1.54 and work 1.00 of the median, 3.2 cores idle and 0.9 stolen, 97 retransmissions/s |
| Status | c17 | 41.57 | a slower machine; speed 1.54 and work 1.00 of the median, 3.2 cores idle and 1.0 stolen, 90 retransmissions/s |
| Status | c13 | 38.13 | waiting for others; speed 1.33 and work 1.00 of the median, 3.6 cores idle and 0.2 stolen, 117 retransmissions/s |

## On 9 coordinators

`fleet-brief.yaml` with `drain_s: 300` at `61064b8e`. One valid run, on machines with little stolen time. No trigger was refused, and every trace was whole with no gap.

| Missed | Measured | What stands in the way |
|---|---|---|
| 99.9% complete | 92.1% | [A drained host is listed after an election](bug-drained-host-after-election.md). One coordinator shed its shards at 15 s, for a delay of 280 ms. |
| Pin p99 of 1 s | 1.13 s | The worst node's delay stays near its target of 100 ms, and the slowest pins were at the shedding. |
| `slow` is sustained | Stored after 1.9 s, p99 5.9 s | It shares the network and the store's ordered segments with the storm. A segment took 0.5 to 0.9 s. |

The coordinators stored 15,641 traces/s during the storm and about 22,000/s after it, with half of their cores idle and 200 to 245 MB/s in each direction.

`fleet-brief.yaml --set drain_s=300`, seed 16: 4000 agents on 100 machines, 9 coordinators, 36 shards. Valid: true. Violations: 0.

| Requests | dependency_error | slow |
|---|---|---|
| Offered; refused; deferred | 3623004; 0; 3204264 | 139017; 0; 164 |
| Whole; with no gap; complete | 100.000%; 100.000%; 92.097% | 100.000%; 100.000%; 100.000% |
| The same, of the unaffected | 100.000%; 100.000%; 92.097% | 100.000%; 100.000%; 100.000% |
| Rate; stored per second in the peak | missed; 13641 | absorbed; 2000 |
| Pinned, p50/p99 ms | 347.3/1130.2 | 361.5/1130.2 |
| Answered | 837.3/2893.5 | 1556.5/3072.4 |
| Stored | 80043.6/137357.8 | 1863.5/5944.6 |
| Status | 86710.4/142963.7 | 8186.6/11734.2 |

| Storing the peak | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Time, s | 193.3, of which 133.3 to drain | 60.0 | The longer of the peak, 60 s, and 12.5 s for 3608920 traces on 72 cores |
| Coordinator CPU per trace, µs | 1003, or 4.0 times the limit | 250 | Given, from unit costs |
| Received by coordinators per trace, KB | 92.7 |  |  |

| Last event for the peak's unaffected requests, s after the peak's end | Machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Pinned | 100 | 0.70 | 0.77 | 0.78 | 0.01 |
| Answered | 9 | 1.38 | 1.85 | 1.85 | 0.00 |
| Granted and stored | 9 | 114.61 | 133.33 | 133.33 | 0.00 |
| Status | 9 | 118.33 | 136.70 | 136.70 | 0.00 |

| From the peak's start until 90% had stored or pinned: median / 90% / highest; sum | Coordinators | Agent machines |
|---|---|---|
| Cores: Retrace | 2.16 / 2.43 / 2.43; 18.7 | 1.25 / 1.51 / 2.02; 128.2 |
| Cores: simulator | 0.00 / 0.00 / 0.00; 0.0 | 0.55 / 0.66 / 0.78; 55.6 |
| Cores: kernel network stack, and other processes such as services with faults | 1.59 / 1.71 / 1.71; 13.9 | 0.10 / 0.18 / 0.26; 10.8 |
| Cores: waiting for disk | 0.14 / 0.57 / 0.57; 1.9 | 0.01 / 0.01 / 0.02; 0.9 |
| Cores: stolen | 0.20 / 0.29 / 0.29; 1.5 | 0.12 / 0.65 / 2.95; 30.2 |
| Cores: idle | 3.85 / 5.51 / 5.51; 35.7 | 3.97 / 4.42 / 4.86; 378.7 |
| MB/s received | 209.24 / 216.91 / 216.91; 1730.2 | 11.26 / 11.52 / 12.20; 1127.6 |
| MB/s sent | 220.46 / 244.58 / 244.58; 1825.7 | 5.01 / 5.80 / 6.00; 520.2 |
| Retransmissions/s | 134.16 / 176.19 / 176.19; 1127.4 | 0.48 / 4.15 / 53.43; 242.0 |
| MB/s to disk | 95.99 / 116.95 / 116.95; 862.6 | 5.50 / 6.63 / 9.32; 493.1 |
| Share of the time that the disk was busy | 0.19 / 0.27 / 0.27; 1.8 | 0.02 / 0.03 / 0.19; 2.5 |
| Speed of one core, MB/s of SHA-512 | 611.67 / 763.90 / 763.90; 5701.6 | 565.96 / 766.12 / 785.07; 57766.9 |

| What coordinators waited for in the middle of the peak | Count | Mean ms | Highest mean of one coordinator |
|---|---|---|---|
| `retrace_coordinator_stage_seconds current_hosts` | 32629 | 1727.6 | 2862.3 on c3 |
| `retrace_coordinator_stage_seconds responsive_hosts` | 32629 | 1687.3 | 2830.3 on c3 |
| `retrace_coordinator_stage_seconds all_hosts` | 32629 | 778.4 | 988.4 on c3 |
| `retrace_coordinator_stage_seconds first_revision` | 2386 | 4343.0 | 4665.8 on c2 |
| `retrace_coordinator_stage_seconds segment_commit` | 2609 | 550.1 | 600.8 on c3 |
| `retrace_store_write_seconds` | 2620 | 433.8 | 484.5 on c4 |
| `retrace_store_received_piece_seconds` | 24015 | 23.8 | 30.1 on c4 |
| `retrace_coordinator_stage_seconds trigger_commit` | 4538 | 118.6 | 130.6 on c6 |
| `retrace_coordinator_stage_seconds segment_open` | 2609 | 89.0 | 97.1 on c3 |
| `retrace_coordinator_feed_answer_seconds` | 1189 | 115.7 | 161.7 on c3 |
| `retrace_coordinator_stage_seconds inbox` | 32627 | 3.5 | 5.0 on c3 |
| `retrace_raft_write_duration_seconds` | 13715 | 1.2 | 2.3 on c4 |

| Phase | Last machines | s after the peak's end | Why |
|---|---|---|---|
| Pinned | machine 79 | 0.78 | waiting for others; speed 1.06 and work 0.96 of the median, 3.6 cores idle and 0.2 stolen, 2 retransmissions/s |
| Pinned | machine 91 | 0.78 | a slower machine; speed 0.75 and work 0.97 of the median, 2.8 cores idle and 1.1 stolen, 4 retransmissions/s |
| Pinned | machine 102 | 0.78 | waiting for others; speed 0.84 and work 0.95 of the median, 4.3 cores idle and 0.0 stolen, 0 retransmissions/s |
| Answered | c1 | 1.85 | waiting for others; speed 1.23 and work 1.00 of the median, 3.0 cores idle and 0.1 stolen, 242 retransmissions/s |
| Granted and stored | c0 | 133.33 | waiting for others; speed 1.00 and work 1.00 of the median, 3.3 cores idle and 0.2 stolen, 134 retransmissions/s |
| Status | c0 | 136.70 | waiting for others; speed 1.00 and work 1.00 of the median, 3.3 cores idle and 0.2 stolen, 132 retransmissions/s |
