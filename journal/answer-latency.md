# Where an answer's time goes

Question for the fleet: which wait makes the 1.25 s between the pins and the answer? It depends on the slowest of 4,000 hosts, which one machine cannot show.
The coordinators now time each stage, and a fleet run records every metric each second.

## Measured

`fleet-ordinary.yaml`, seed 17, at `f2cd059a`. One valid run. The means are of the seconds with no fault of a coordinator.

| Wait | ms |
|---|---|
| Admission to commit, of a batch's oldest trigger | 112 |
| Key to the answer of the slowest current host | 430 |
| Hold of a trace with a gap, which began after that answer | 240 |
| Open segment, half of its 150 ms | 75 |
| Store write | 92 |
| Raft commit and event loop | 80 |
| The rest of the median answer of 1,274 ms: to the leader and back | 245 |

A late report then waited 1.2 s for others, so the median trace was stored after 1.79 s and the rate was not sustained.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| The hold counts from the key, for every trace | By the table, 240 ms at full size. On one machine with a tick of 40 ms, the median answer fell from 442 to 400 ms. | A trace with no gap also waits four ticks. |
| Late reports wait 0.6 s | By the table, 0.6 s until stored | 2.45 revisions per trace became 2.7 at full size. |
| No name is deferred below 1.75 windows while there is no backlog or congestion | Not measured alone. That run deferred 2%, in stalls under a second. | A longer queue at the start of an overload |
| A parked trace keeps its manifest decoded | `manifest.Read` was 8% of one coordinator's profile, and left it. CPU per trace fell only from 575 to 567 µs, one run each. | Twice the memory for each parked manifest |

**No run at full size confirms these.** The four later runs of this scenario were invalid, because some agent machines had half or more of their processor time stolen.
Their storms had 81%, 89%, 99.2% and 95% whole. The first had 4,845 traces unfinished after the drain, and the second 104, and 48 with a late `first_finished_at`, which is fixed. The best of them is below.
Each lost spans on one to four hot hosts, whose queue lasts 0.3 s.

| Not built | Reason |
|---|---|
| Writing before the slowest host has answered | It would overlap the store write with that wait, but most traces need the hold anyway: about 110 ms. |
| One late revision for all stock hosts | Late revisions are 70% of the packs' bytes, but a span would then wait up to 5 s after its export. |
| Generated marshalling code | About 3% of a coordinator for 1,400 lines, and it does not check that names are UTF-8. |

A bug came with the hold. A tick takes a limited count of traces from a large batch. If the collected time then stepped back, those traces lost their timer and waited 8 s for a reminder.

## The table at `f2cd059a`

`fleet-ordinary.yaml`, seed 17: 4000 agents on 100 machines, 21 coordinators, 84 shards. Valid: true. Violations: 0.

| Requests | dependency_error | slow |
|---|---|---|
| Offered; refused; deferred | 3628080; 5; 73796 | 140182; 2; 0 |
| Whole; with no gap; complete | 99.984%; 99.984%; 83.804% | 99.980%; 99.980%; 85.099% |
| The same, of the unaffected | 99.999%; 99.999%; 83.800% | 100.000%; 100.000%; 85.087% |
| Rate; stored per second in the peak | absorbed; 56484 | absorbed; 1995 |
| Pinned, p50/p99 ms | 301.9/727.9 | 278.7/713.5 |
| Answered | 1274.3/2143.5 | 1224.4/2101.1 |
| Stored | 1790.4/3752.7 | 1755.0/4316.6 |
| Status | 7407.5/13770.3 | 7407.5/14332.3 |

| Storing the peak | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Time, s | 62.0, of which 2.0 to drain | 60.0 | The longer of the peak, 60 s, and 3.0 s for 3614038 traces on 168 cores |
| Coordinator CPU per trace, µs | 1041, or 7.4 times the limit | 140 | Given, from unit costs |
| Received by coordinators per trace, KB | 51.9 |  |  |

| Last event for the peak's unaffected requests, s after the peak's end | Machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Pinned | 100 | 0.59 | 0.65 | 0.68 | 0.03 |
| Answered | 21 | 1.92 | 2.03 | 2.28 | 0.25 |
| Granted and stored | 21 | 1.89 | 1.99 | 2.28 | 0.29 |
| Status | 21 | 11.00 | 11.10 | 11.12 | 0.02 |

| From the peak's start until 90% had stored or pinned: median / 90% / highest; sum | Coordinators | Agent machines |
|---|---|---|
| Cores: Retrace | 2.87 / 3.31 / 3.76; 60.7 | 0.84 / 1.11 / 1.35; 85.9 |
| Cores: simulator | 0.00 / 0.01 / 0.01; 0.1 | 0.38 / 0.48 / 0.54; 38.1 |
| Cores: kernel network stack, and other processes such as services with faults | 1.28 / 1.45 / 1.49; 26.9 | 0.28 / 0.34 / 0.37; 27.4 |
| Cores: waiting for disk | 0.15 / 0.16 / 0.18; 3.0 | 0.00 / 0.01 / 0.01; 0.5 |
| Cores: stolen | 0.34 / 0.95 / 1.90; 10.2 | 0.22 / 0.92 / 2.99; 38.4 |
| Cores: idle | 3.28 / 3.89 / 4.07; 66.5 | 4.25 / 4.76 / 4.92; 414.9 |
| MB/s received | 146.65 / 158.26 / 160.75; 3027.6 | 16.14 / 16.85 / 17.83; 1611.9 |
| MB/s sent | 181.50 / 205.27 / 208.14; 3759.4 | 8.09 / 11.87 / 14.80; 888.0 |
| Retransmissions/s | 38.73 / 48.40 / 112.66; 872.3 | 1.20 / 3.74 / 10.89; 189.3 |
| MB/s to disk | 83.81 / 89.19 / 90.13; 1719.8 | 0.22 / 0.26 / 0.29; 22.2 |
| Share of the time that the disk was busy | 0.22 / 0.28 / 0.35; 4.8 | 0.01 / 0.02 / 0.07; 1.5 |
| Speed of one core, MB/s of SHA-512 | 613.93 / 777.53 / 803.19; 13102.5 | 606.94 / 817.81 / 922.92; 64385.4 |

| What coordinators waited for in the middle of the peak | Count | Mean ms | Highest mean of one coordinator |
|---|---|---|---|
| `retrace_coordinator_stage_seconds current_hosts` | 48732 | 731.1 | 866.3 on c18 |
| `retrace_coordinator_stage_seconds responsive_hosts` | 48732 | 725.2 | 861.2 on c18 |
| `retrace_coordinator_stage_seconds all_hosts` | 48732 | 448.9 | 509.5 on c18 |
| `retrace_coordinator_stage_seconds first_revision` | 9552 | 768.2 | 861.3 on c18 |
| `retrace_coordinator_stage_seconds inbox` | 48732 | 30.5 | 45.7 on c17 |
| `retrace_coordinator_stage_seconds trigger_commit` | 10545 | 112.6 | 148.6 on c17 |
| `retrace_coordinator_stage_seconds segment_commit` | 5415 | 171.1 | 293.6 on c17 |
| `retrace_coordinator_stage_seconds segment_open` | 5415 | 144.1 | 148.2 on c8 |
| `retrace_store_write_seconds` | 5387 | 92.3 | 192.5 on c17 |
| `retrace_raft_write_duration_seconds` | 30432 | 1.8 | 4.1 on c17 |

| Phase | Last machines | s after the peak's end | Why |
|---|---|---|---|
| Pinned | machine 89 | 0.68 | a fault (pause); speed 0.93 and work 0.93 of the median, 4.2 cores idle and 0.3 stolen, 2 retransmissions/s |
| Pinned | machine 80 | 0.67 | waiting for others; speed 1.52 and work 0.97 of the median, 4.9 cores idle and 0.0 stolen, 1 retransmissions/s |
| Pinned | machine 110 | 0.66 | waiting for others; speed 1.32 and work 0.88 of the median, 4.7 cores idle and 0.1 stolen, 3 retransmissions/s |
| Answered | c0 | 2.28 | a fault (restart); speed 0.96 and work 1.00 of the median, 3.9 cores idle and 0.5 stolen, 20 retransmissions/s |
| Answered | c10 | 2.12 | waiting for others; speed 1.31 and work 1.00 of the median, 4.0 cores idle and 0.0 stolen, 48 retransmissions/s |
| Granted and stored | c0 | 2.28 | a fault (restart); speed 0.96 and work 1.00 of the median, 3.9 cores idle and 0.5 stolen, 20 retransmissions/s |
| Granted and stored | c1 | 2.03 | waiting for others; speed 0.96 and work 1.00 of the median, 4.1 cores idle and 0.1 stolen, 28 retransmissions/s |
| Status | c19 | 11.12 | a slower machine; speed 1.28 and work 1.00 of the median, 2.4 cores idle and 1.8 stolen, 39 retransmissions/s |
| Status | c6 | 11.11 | a slower machine; speed 0.79 and work 1.00 of the median, 3.2 cores idle and 0.7 stolen, 26 retransmissions/s |

## The table at `c8627373`

The run is invalid: 1.3% of the triggers were late. A hot host on a starved machine overflowed its queue twice, which is why 41% are not complete. The means of `current_hosts` include elections, which count as 10 s.

`fleet-ordinary.yaml --set seed=31`, seed 31: 4000 agents on 100 machines, 21 coordinators, 84 shards. Valid: false. Violations: 0.

| Requests | dependency_error | slow |
|---|---|---|
| Offered; refused; deferred | 3627757; 63; 550420 | 140604; 1; 0 |
| Whole; with no gap; complete | 99.231%; 97.445%; 58.691% | 99.380%; 97.950%; 51.945% |
| The same, of the unaffected | 99.300%; 97.637%; 58.546% | 99.486%; 98.216%; 51.794% |
| Rate; stored per second in the peak | missed; 55919 | missed; 2009 |
| Pinned, p50/p99 ms | 340.4/1525.7 | 361.5/1652.8 |
| Answered | 1326.4/2416.8 | 1436.8/2618.1 |
| Stored | 2101.1/20958.1 | 1901.1/7117.0 |
| Status | 8352.0/21813.5 | 8352.0/14048.5 |

| Storing the peak | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Time, s | 65.8, of which 5.8 to drain | 60.0 | The longer of the peak, 60 s, and 3.0 s for 3615012 traces on 168 cores |
| Coordinator CPU per trace, µs | 1136, or 8.1 times the limit | 140 | Given, from unit costs |
| Received by coordinators per trace, KB | 54.2 |  |  |

| Last event for the peak's unaffected requests, s after the peak's end | Machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Pinned | 100 | 0.70 | 0.73 | 0.81 | 0.07 |
| Answered | 21 | 1.94 | 2.11 | 2.13 | 0.02 |
| Granted and stored | 21 | 1.83 | 2.16 | 5.83 | 3.68 |
| Status | 21 | 31.29 | 31.49 | 35.21 | 3.72 |

| From the peak's start until 90% had stored or pinned: median / 90% / highest; sum | Coordinators | Agent machines |
|---|---|---|
| Cores: Retrace | 3.08 / 3.55 / 3.65; 63.5 | 1.03 / 1.34 / 1.85; 106.1 |
| Cores: simulator | 0.00 / 0.01 / 0.01; 0.1 | 0.40 / 0.52 / 0.70; 41.0 |
| Cores: kernel network stack, and other processes such as services with faults | 1.24 / 1.44 / 1.54; 25.5 | 0.22 / 0.28 / 0.32; 20.2 |
| Cores: waiting for disk | 0.17 / 0.21 / 0.33; 3.8 | 0.01 / 0.01 / 0.02; 0.7 |
| Cores: stolen | 0.70 / 1.67 / 4.69; 20.8 | 0.34 / 1.98 / 3.65; 70.7 |
| Cores: idle | 2.43 / 3.45 / 3.85; 53.9 | 4.01 / 4.60 / 4.77; 367.1 |
| MB/s received | 151.66 / 169.50 / 176.26; 3110.4 | 11.33 / 11.60 / 12.08; 1139.4 |
| MB/s sent | 170.18 / 188.09 / 198.46; 3370.0 | 7.97 / 11.97 / 14.92; 886.0 |
| Retransmissions/s | 57.40 / 96.76 / 134.97; 1372.9 | 1.39 / 6.77 / 20.01; 289.0 |
| MB/s to disk | 92.57 / 101.44 / 107.87; 1846.3 | 0.27 / 0.33 / 0.53; 27.9 |
| Share of the time that the disk was busy | 0.25 / 0.34 / 0.55; 5.7 | 0.02 / 0.05 / 0.24; 2.7 |
| Speed of one core, MB/s of SHA-512 | 530.01 / 757.05 / 772.32; 11875.9 | 511.84 / 713.95 / 781.00; 53890.9 |

| What coordinators waited for in the middle of the peak | Count | Mean ms | Highest mean of one coordinator |
|---|---|---|---|
| `retrace_coordinator_stage_seconds all_hosts` | 75355 | 1461.6 | 1599.5 on c6 |
| `retrace_coordinator_stage_seconds current_hosts` | 75355 | 623.0 | 1534.3 on c5 |
| `retrace_coordinator_stage_seconds responsive_hosts` | 75355 | 615.9 | 1525.1 on c5 |
| `retrace_coordinator_stage_seconds first_revision` | 9728 | 1153.2 | 4662.3 on c5 |
| `retrace_coordinator_stage_seconds segment_commit` | 5509 | 366.5 | 889.3 on c14 |
| `retrace_coordinator_stage_seconds trigger_commit` | 10813 | 141.0 | 267.9 on c14 |
| `retrace_store_write_seconds` | 5482 | 228.6 | 495.9 on c7 |
| `retrace_coordinator_stage_seconds inbox` | 75355 | 12.6 | 37.1 on c5 |
| `retrace_coordinator_stage_seconds segment_open` | 5509 | 147.2 | 159.1 on c14 |
| `retrace_store_received_piece_seconds` | 52785 | 8.2 | 53.3 on c7 |
| `retrace_coordinator_feed_answer_seconds` | 2292 | 156.0 | 209.2 on c7 |
| `retrace_raft_write_duration_seconds` | 30383 | 3.1 | 13.8 on c5 |

| Phase | Last machines | s after the peak's end | Why |
|---|---|---|---|
| Pinned | machine 54 | 0.81 | more work; speed 1.08 and work 1.28 of the median, 3.9 cores idle and 0.3 stolen, 1 retransmissions/s |
| Pinned | machine 51 | 0.80 | a fault (pause), more work; speed 1.12 and work 1.28 of the median, 4.4 cores idle and 0.0 stolen, 1 retransmissions/s |
| Pinned | machine 32 | 0.80 | more work; speed 0.94 and work 1.61 of the median, 3.9 cores idle and 0.4 stolen, 8 retransmissions/s |
| Answered | c14 | 2.13 | a slower machine; speed 1.14 and work 1.00 of the median, 1.6 cores idle and 2.0 stolen, 135 retransmissions/s |
| Answered | c10 | 2.12 | a slower machine; speed 1.46 and work 1.00 of the median, 2.0 cores idle and 1.2 stolen, 92 retransmissions/s |
| Granted and stored | c7 | 5.83 | a slower machine; speed 0.96 and work 1.00 of the median, 1.8 cores idle and 1.6 stolen, 97 retransmissions/s |
| Granted and stored | c2 | 2.52 | a slower machine; speed 1.25 and work 1.00 of the median, 1.6 cores idle and 1.7 stolen, 68 retransmissions/s |
| Status | c7 | 35.21 | a slower machine; speed 0.96 and work 1.00 of the median, 2.3 cores idle and 1.3 stolen, 68 retransmissions/s |
| Status | c11 | 31.68 | waiting for others; speed 1.33 and work 1.00 of the median, 2.7 cores idle and 0.2 stolen, 37 retransmissions/s |
