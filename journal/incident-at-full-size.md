# The incident at full size

Question for the fleet: what does a trace cost while 40 hosts are dead, 40 are cut off and 41 are slow, and does a coordinator on a bad link set the pace? One machine cannot run 4,000 hosts at this rate.

`fleet-incident.yaml` at `c8627373`. One agent machine was cut off from 18 to 102 s. One coordinator had 100 Mbit/s, 2% loss and 20 ms from 53 to 127 s. One valid run, with **53 violations**.

The slow coordinator shed its work within 3 s. But the event loops fell behind, by 0.3 s at 72 s and by 3 s at 108 s. In a profile, 18% of a coordinator judged the last revision of each waiting trace again at each review,
and a judgement copies one exception for each failed host. Collecting that garbage took another 17%. The window did not notice, since commits overtake the loop's queue.

Once the cut-off hosts returned, they needed up to 18 s to get the keys, and had 14 s of history. So 53 accepted traces lost spans, which they list as `evicted` (D27). 80,000 triggers were refused for host lag and pin pressure.

Three changes followed, and none was measured alone: a waiting trace is judged once, the lists of exceptions are allocated once, and the loop's delay shrinks the window.
A judgement still takes time for each failed host, in the count of finished traces and in each read.

## The second run

At `55c30aca`, on other machines. The partition was shorter, from 29 to 89 s, and the bad link lasted from 64 to 135 s. The run is invalid: 1.4% of the triggers were late, and one starved hot host lagged by 60 s.

| | First | Second |
|---|---|---|
| Highest delay of the event loops, as a mean over several seconds | 3.3 s | 0.26 s |
| Coordinator CPU per trace | 1,713 µs | 1,306 µs |
| Refused, of the storm's name | 87,049 | 46,291 |
| `lost_after_acceptance` | 53 | 0 |
| `undetected_gap` | 0 | 1 |

**That one is an open wrong answer, with no known cause.** The starved host's plug-in dropped OTLP batches. A stored span was the child of that host's absent span, and the trace was `incomplete` and listed the host
as `spans_dropped`, but had `gap: none`. The trace was not kept. It resembles the [cancelled counts](bug-queue-overflow.md), whose fix requires a loss that is marked as an overflow and a host with a visit.

## The table of the first run

`fleet-incident.yaml`, seed 14: 4000 agents on 100 machines, 21 coordinators, 84 shards. Valid: true. Violations: 53.

| Requests | dependency_error | slow |
|---|---|---|
| Offered; refused; deferred | 5076102; 87049; 1404395 | 280218; 1315; 9624 |
| Whole; with no gap; complete | 79.411%; 72.915%; 3.271% | 85.993%; 81.507%; 14.934% |
| The same, of the unaffected | 97.245%; 90.763%; 4.483% | 99.643%; 95.347%; 19.046% |
| Rate; stored per second in the peak | missed; 39430 | missed; 1385 |
| Pinned, p50/p99 ms | 432.7/6569.8 | 327.1/6187.2 |
| Answered | 1755.0/7557.1 | 1224.4/7407.5 |
| Stored | 2566.3/52591.6 | 1587.9/15839.7 |
| Status | 21381.5/52591.6 | 10617.5/42205.5 |

| Storing the peak | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Time, s | 116.9, of which 31.9 to drain | 85.0 | The longer of the peak, 85 s, and 4.2 s for 5064805 traces on 168 cores |
| Coordinator CPU per trace, µs | 1713, or 12.2 times the limit | 140 | Given, from unit costs |
| Received by coordinators per trace, KB | 55.0 |  |  |

| Last event for the peak's unaffected requests, s after the peak's end | Machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Pinned | 100 | 1.91 | 5.36 | 15.18 | 9.82 |
| Answered | 21 | 5.73 | 7.58 | 8.51 | 0.94 |
| Granted and stored | 21 | 12.22 | 27.53 | 31.87 | 4.34 |
| Status | 21 | 18.54 | 33.14 | 38.26 | 5.12 |

| From the peak's start until 90% had stored or pinned: median / 90% / highest; sum | Coordinators | Agent machines |
|---|---|---|
| Cores: Retrace | 3.80 / 4.15 / 4.59; 75.2 | 1.15 / 1.53 / 2.17; 121.0 |
| Cores: simulator | 0.00 / 0.01 / 0.01; 0.1 | 0.46 / 0.54 / 0.72; 46.5 |
| Cores: kernel network stack, and other processes such as services with faults | 1.19 / 1.32 / 1.44; 23.9 | 0.18 / 0.22 / 0.26; 15.8 |
| Cores: waiting for disk | 0.13 / 0.17 / 0.22; 2.9 | 0.01 / 0.02 / 0.02; 1.2 |
| Cores: stolen | 0.56 / 1.74 / 3.45; 17.3 | 0.36 / 1.80 / 3.31; 60.9 |
| Cores: idle | 2.29 / 2.90 / 4.96; 48.4 | 3.87 / 4.41 / 4.67; 358.9 |
| MB/s received | 121.17 / 140.29 / 153.07; 2438.8 | 14.07 / 14.63 / 18.98; 1410.5 |
| MB/s sent | 153.26 / 171.19 / 186.26; 2971.9 | 7.45 / 11.17 / 14.27; 825.5 |
| Retransmissions/s | 71.36 / 137.10 / 442.34; 2099.4 | 5.90 / 20.21 / 353.40; 1198.5 |
| MB/s to disk | 53.80 / 58.92 / 67.92; 1049.2 | 0.54 / 1.57 / 1.81; 77.4 |
| Share of the time that the disk was busy | 0.23 / 0.31 / 0.44; 5.1 | 0.03 / 0.08 / 0.16; 3.7 |
| Speed of one core, MB/s of SHA-512 | 497.35 / 759.90 / 772.35; 11215.5 | 516.70 / 720.84 / 781.70; 54205.5 |

| What coordinators waited for in the middle of the peak | Count | Mean ms | Highest mean of one coordinator |
|---|---|---|---|
| `retrace_coordinator_stage_seconds all_hosts` | 54208 | 10000.0 | 10000.0 on c10 |
| `retrace_coordinator_stage_seconds current_hosts` | 54208 | 1201.0 | 4314.4 on c18 |
| `retrace_coordinator_stage_seconds responsive_hosts` | 54208 | 1168.4 | 4290.1 on c18 |
| `retrace_coordinator_stage_seconds inbox` | 54208 | 413.6 | 3365.3 on c18 |
| `retrace_coordinator_stage_seconds first_revision` | 8906 | 2247.8 | 6921.8 on c2 |
| `retrace_coordinator_stage_seconds trigger_commit` | 10120 | 201.1 | 340.0 on c18 |
| `retrace_coordinator_stage_seconds segment_commit` | 5597 | 318.9 | 554.8 on c12 |
| `retrace_store_write_seconds` | 5579 | 157.0 | 392.9 on c12 |
| `retrace_coordinator_stage_seconds segment_open` | 5597 | 110.7 | 124.2 on c12 |
| `retrace_store_received_piece_seconds` | 37765 | 9.9 | 27.9 on c18 |
| `retrace_coordinator_feed_answer_seconds` | 2587 | 138.8 | 226.8 on c18 |
| `retrace_raft_write_duration_seconds` | 28737 | 3.7 | 9.4 on c18 |

| Phase | Last machines | s after the peak's end | Why |
|---|---|---|---|
| Pinned | machine 81 | 15.18 | a fault (partition, crash), a slower machine; speed 0.92 and work 0.32 of the median, 1.2 cores idle and 2.9 stolen, 353 retransmissions/s |
| Pinned | machine 91 | 12.35 | a slower machine; speed 1.42 and work 0.95 of the median, 2.3 cores idle and 1.8 stolen, 21 retransmissions/s |
| Pinned | machine 108 | 9.77 | a fault (slow); speed 1.25 and work 0.92 of the median, 4.2 cores idle and 0.2 stolen, 4 retransmissions/s |
| Answered | c18 | 8.51 | short of CPU; speed 0.89 and work 1.00 of the median, 1.1 cores idle and 0.6 stolen, 153 retransmissions/s |
| Answered | c2 | 7.59 | a slower machine; speed 0.94 and work 1.00 of the median, 1.1 cores idle and 3.5 stolen, 74 retransmissions/s |
| Granted and stored | c17 | 31.87 | a slower machine; speed 1.49 and work 1.00 of the median, 1.3 cores idle and 1.7 stolen, 137 retransmissions/s |
| Granted and stored | c18 | 27.87 | short of CPU; speed 0.89 and work 1.00 of the median, 1.3 cores idle and 0.6 stolen, 137 retransmissions/s |
| Status | c17 | 38.26 | a slower machine; speed 1.49 and work 1.00 of the median, 1.4 cores idle and 1.8 stolen, 135 retransmissions/s |
| Status | c7 | 34.17 | a fault (slow), a slower machine; speed 1.03 and work 1.00 of the median, 4.8 cores idle and 1.2 stolen, 424 retransmissions/s |
