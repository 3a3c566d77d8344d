# Admission

## Problem

A storm multiplies triggers by 30 in three seconds. Accepted triggers must finish, so the only place to shed load is
before the Raft proposal. Capacity depends on trace size, fan-out, cores and disks, so it cannot be a setting, and a
storm under one name must not starve a rare name.

## Options

| Option | Result |
|---|---|
| Estimate capacity as a rate, and water-fill quotas per name each epoch | Rejected on paper. It needs a probing loop to find the capacity, and at 10 times overload one wrong 100 ms epoch admits a second of work. |
| Refuse on the age of the oldest queued item | Rejected on paper. The signal lags by the delay that it measures, with the same overshoot. |
| Limit the backlog to what was recently cleared in 1.5 s, and refuse the heaviest name first | Built, and tightened below. The backlog count rises with each admitted trigger, so there is no blind interval, and no quota is computed. |

Details that matter:

- The throughput estimate counts what *left* the backlog. Counting what was accepted would feed the backlog's own
  growth into its limit, which then diverges.
- The estimate is a maximum over 5 s, and followers feed it from the log. A new leader gets about a second of queued
  triggers at once, and would refuse most of them if it started from the initial limit.
- Traces that wait for a running request, the settle window or a dead host are not backlog. Otherwise one dead agent
  would cause refusals for the whole fleet. They count only against the memory cap.

In the queue model of `controller_test.go`, with offered loads of 10, 2 and 0.1 times capacity and one trigger per
second, the admitted shares are within 8% of 0.45, 0.45, 0.1 and all, at capacities of 2,000/s and 40,000/s.

## What real overload changed

The queue model has no race against the buffers, so it hid these. Short storms on a shared machine, one run each.

| Observation | Change | Result |
|---|---|---|
| With a 1.5 s backlog, a hot host with 3.3 s of history lost 0.1 to 3% of the accepted traces | 0.4 s plus twice the unloaded latency | No accepted trace lost at 140,000/s offered |
| `storm-faults.yaml` then refused 1.6% of the storm, after elections and stalls | A burst allowance of 1 s that lasts 3 s | Refusals in the 5 s after a leader's kill fell from 15,386 to 1,678 |
| At nine times capacity the latency estimate absorbed queueing, and 10% of the rare triggers failed | Use the lowest recent latency, and the mean rate for lasting overload | The rare name is 100% complete; readable p99 from 12 s to 1.7 s |
| Goodput at nine times capacity was 82% of peak | Refusals, and triggers of a refused name, wait for the next frame and take no provisional pin | 90% at ten times. Two runs of the unchanged code gave 8,992 and 13,735/s, so this gain is within noise. |
| A saturated hot host pushed the load past 2, which refused 11% of the rare triggers | A light name keeps the burst allowance | None refused at 150,000/s offered with 9% of the storm refused |
| Six seconds after an OTLP storm, its settled traces filled the backlog and 0.3% of the rare name was refused | The mean rate is at least the rate of stored traces | A unit test reproduces it and now passes |

## Goodput under overload fell below 90%

With three coordinators on one core, capacity rose from 12,700 to 17,500 traces/s at `1257294`, but goodput at 150,000/s offered
was 14,288, 14,251 and 15,501/s, or 81 to 89%. Each refusal took an allocation, a connection lock and a metric lookup. Batching
those per frame left the intake at 5% of the profile, but gave no measurable gain: 75% and 88% of 18,965/s.

Writes to agents then took a quarter of the core, whatever the goodput. A shard that refuses triggers while its event loop runs late
now sends pins and acceptances every 40 ms (`1ea96cf`), and consecutive refusals of one name are decided once (`0c9eaf7`, which took
the intake from 4% to 3% of the profile). Both were measured together, alternately, on a machine that ran nothing else:

| Seed | Before: 200,500/s offered | After: 200,500/s offered | After: 24,500/s offered | Ratio after |
|---|---|---|---|---|
| 431 | 13,034 | 15,502 | 19,782 | 78% |
| 432 | 13,370 | 15,352 | 19,538 | 79% |
| 433 | 13,177 | 18,055 | 21,252 | 85% |

## Grants

The leader still read and answered every refused trigger. A shard that refuses a name now puts a rate for it into the trigger feed.
Agents refuse the excess themselves and report the counts in their acks. Its gain by itself was not measured;
[release-comparison.md](release-comparison.md) compares whole releases.

## Agents that lag

Every collapse had saturated agents. A host that lagged by 0.5 s stopped counting, so more lag admitted more work: with one slow
agent in most traces, nothing was refused and 44% of the accepted traces lost spans.

| Option | Verdict |
|---|---|
| Count each trace that waits for a lagging host | A probe kept traces whole, but goodput fell to 580/s at three times capacity. The leader also no longer knows which hosts a trace waits for. |
| The mean, over traces, of their slowest host's lag | Rejected on paper. With 20 hosts per trace, two slow hosts in a hundred are in a third of all traces. |
| Refuse while the lag is above a threshold | Rejected on paper. At ten times capacity, the 250 ms before the lag shows admit 2.5 s of work, in every cycle. |
| A window of traces, cleared at the lag of the hosts that have half a pin per trace | Built. Agents report their input lag and their share of the feed's keys, and each gateway sends one histogram, so a leader does no work per host. |

The changes in order, one run each. The first runs touched fresh virtual memory, which made capacity fall in mid-run, so they
exaggerate the oscillation. Changes 2 to 4 were measured only together, and so were the two parts of 5.

| # | Observation | Change | Result |
|---|---|---|---|
| 1 | A host that dropped its input matched no key, so its share fell and its lag stopped counting. 16,581 of 45,134 accepted traces were partial. | A share cannot fall while the host lags | None partial in eleven further runs on a quiet machine. One run on an oversubscribed machine still lost spans. |
| 2 | A stall of 1.5 s halved a grant six times, and the shard then idled for 3 s | Grants follow the mean admitted rate, start after 0.5 s, and have a surplus of 1.5 | At 180,000 to 200,000/s on one coordinator core, goodput rose from 1,151 (an invalid run) to 5,114/s |
| 3 | The burst allowance returned between two refusals | It returns 2 s after the last one. The target fell from 0.4 to 0.25 s. | See 2 |
| 4 | A falling limit took the load past 2, and 1,077 rare triggers were refused | Measures of delay stop at 1.5 | 32 refused, and none in the final runs |
| 5 | Refusals lowered the node's item rate and so its tick. The core stayed full at 3,000 traces/s. The hosts' window also shrank when the event loop ran less often than its target. | A refusal counts as ten items, and the window includes one loop interval | 6,763/s at 55,000/s offered before; 11,925/s at 45,000/s after, with 1% partial when capacity fell on fresh memory |
| 6 | Each spike of lag took the rate to nearly zero | Average the hosts' rate over 3 s | See the next table |

| Time constant; least lag | Slow host, 4,000/s offered | Agents on 2 cores, 45,000/s offered |
|---|---|---|
| 0.5 s; 60 ms | 1,074 | 8,779 |
| 1.2 s; 170 ms | 1,216 | 12,976 |
| 3 s; 140 ms | 1,274 | 13,779 |
| 3 s; 60 ms (chosen) | 1,253 | 14,331 |

The limits on active and parked traces were removed, because the memory limit bounds the same thing. Bounding the burst
allowance by the hosts' history, and sampling the hosts' status instead of reading it for each report, were not measured alone.

### Results at `292902b`

One run each on a quiet machine of 32 cores, two to four runs side by side on separate cores. Goodput covers the 15 s after a
ramp of 3 s. The rare name has 100/s (10/s with the slow host), and none of its triggers was refused.

| Short of | Requests/s | Triggers/s | Goodput | Of the peak | Accepted and not whole |
|---|---|---|---|---|---|
| Coordinator CPU (1 core) | 90,000 | 20,000 | 20,069, none refused | | 0 |
| | 90,000 | 30,000 | 22,778 | peak | 0 |
| | 90,000 | 45,000 | 20,121 | 88% | 0 |
| | 90,000 | 90,000 | 20,168 | 89% | 2 of 438,151, both of the rare name (99.92%) |
| | 200,000 | 25,000 | 22,450 | peak | 0 |
| | 200,000 | 200,000 | 17,383 | 77% | 0 |
| Agent CPU (2 cores) | 60,000 | 15,000 | 13,385 | | 0 |
| | 60,000 | 22,000 | 17,307 | peak | 0 |
| | 60,000 | 45,000 | 16,313 | 94% | 0 |
| | 60,000 | 60,000 | 11,562 | 67% | 0 |
| | 75,000 | 7,000 | 5,492 | | 0 |
| | 75,000 | 11,000 | 9,311 | peak | 0 |
| | 75,000 | 22,000 | 7,873 | 85% | 0 |
| | 75,000 | 75,000 | 6,016 | 65% | 0 |
| `slow-hot-host.yaml`, 25 s | 2,500 | 2,500 | 2,500, none refused | highest that passes | 0 |
| | 3,000 | 3,000 | 2,902 | | 0 |
| | 4,000 | 4,000 | 1,993 | 80% | 0 |

In each run of `storm.yaml`, a second storm below capacity began 5 s after the first, and all its requests were complete.

```sh
# TOTAL and OFFERED are the second and third columns. Short of coordinator CPU, with BUFFER = 1000 * TOTAL + 20000000:
taskset -c 0-1 retrace-sim run scenarios/storm.yaml --node-cpus 2-5 --coordinator-cpus 6 --set warmup_s=2 --set duration_s=26 \
  --set drain_s=3 --set fleet.hosts=32 --set fleet.buffer_bytes=$BUFFER --set background.wrap_s=0 --set background.hot_wrap_s=0 \
  --set classes.0.rate_per_s=$((TOTAL - OFFERED)) --set "triggers=[{name: slow, classes: {payment: 1}, rate_per_s: 100},
    {name: storm, classes: {payment: 1}, start_s: 1, end_s: 19, rate_per_s: $OFFERED, ramp_s: 3, source: leaf, hot_share: 0.8},
    {name: storm, classes: {payment: 1}, start_s: 24, rate_per_s: 8000, source: leaf, hot_share: 0.8}]"
# At 200,000 requests/s the generator has 5 cores and the agents 8.
# Short of agent CPU: taskset -c 0-2, --node-cpus 4-5 --coordinator-cpus 3,6,7, BUFFER = 64000000, 9 for warmup_s and both
# wrap times, and a second storm of 2000/s.
taskset -c 0-2 retrace-sim run scenarios/slow-hot-host.yaml --node-cpus 3-7 --set duration_s=25 --set faults.0.duration_s=24 \
  --set drain_s=8 --set triggers.1.rate_per_s=$OFFERED
```

With faults, in shortened runs on all 32 cores:

| Run | Result |
|---|---|
| `storm.yaml` at 120,000/s for 20 s, with a leader's restart (before change 6) | None of 2,226,994 refused, all whole |
| `incident.yaml` at 60,000/s for 35 s, with all its faults (before change 6) | No refusal by a shard. Of the unaffected requests, 99.92% were accepted and 99.86% whole. 131 traces were unfinished after a drain of only 12 s. |
| `production.yaml` at 120,000/s for 20 s, with upgrades and a leader's restart | Failed. None refused in the ramp or the next 6 s. From the restart on, 33% of all were refused (`bytes`, then `traces`), 977,000 were `spans_dropped` and 138 lost spans after acceptance. The nodes took 23 cores beside the generator; the cause is not known. |

Accepted traces stay whole, but goodput misses 90% of its peak. With coordinators, the ramp admits about 2 s of work ahead, and
the measured period pays for it: all runs from 25,000 to 200,000/s accepted 383,000 to 436,000 triggers. With agents, the lag still
oscillates between 0 and 1 s while their cores stay full. The cost of a refusal at the agent is the likely cause, and was not isolated.

## Input that waits in a service

The hot agent of [agent-memory.md](agent-memory.md#a-hot-agent-in-a-storm) still collapsed at 120,000/s. Its pins were 4.5 s late while the
leaders saw no lag. A plug-in has one request in flight, so its backlog waits in the service, and the agent reported only its own queues.

A plug-in's watermark gives the age of that backlog. It now counts as input lag if the agent holds each request for at least an eighth
of the time between two. Without that condition, one slow exporter would stop a storm although refusals cannot help it.

| Hot at 120,000/s, 18 s | Accepted | Not whole | Records that the service dropped |
|---|---|---|---|
| `58b6a33`, two runs | 804,000; 828,000 | 17%; 4% | 667,000; 129,000 |
| With the larger table of triggers | 1,273,000 | 28% | 925,000 |
| With the plug-in's lag too, five runs | 486,000 to 862,000 | 2 of 3,238,000 | 0 |

One of those two was a collision of feed keys, which has nothing to do with load. From 11% to 14% of the whole traces are still `incomplete` with
`history_expired`: at that rate the hot host's 64 MB hold 0.6 s, and its triggers probably reach the feed later. Goodput is 20,000 to 40,000/s against 66,000
at 75,000/s offered, but the traffic grows with the triggers in this scenario, and ingest takes half of the agent.

A stock SDK has no watermark, so its backlog remains invisible. Its default queue of 2,048 spans would also overflow long before a lag of 250 ms.

The Go library reported how long it had had a backlog, not the age of its oldest record. The lag therefore stayed at its maximum until the backlog was
empty, and then fell to zero. It now reports the age. One pair each, side by side:

| Offered | Duration | Age |
|---|---|---|
| Agents on 2 cores, 60,000/s | 14,277 | 17,635 |
| `slow-hot-host.yaml`, 5,000/s | 1,824 | 1,910 |

Two copies of one library differed by as much, so no gain is proved. With the slow host the lag now settles near its target.

The share of the peak could not be measured. The same build and load on 2 agent cores gave 9,501, 41,953 and 47,102/s within minutes, with both cores
full. Three runs beside the first, at 15,000, 22,000 and 35,000/s offered, gave 12,755, 16,789 and 19,719/s. In all 22 runs on 2 cores or with the slow host,
every accepted trace and every request of the rare name was complete. Refusals are cheap: submitting triggers, without the drain, is under a tenth of a hot agent.

## Operator limits

Each shard had a bucket with its share of the rate and one second of burst. With 24 shards and a limit of 10/s that is one token
every 2.4 s, so random trace IDs met an empty bucket: 14% were refused at 2/s and 49% at 10/s.

| Option | Verdict |
|---|---|
| A deeper bucket for each shard or node | Not built. Ten tokens for each of 24 shards let 24 s of the rate through at once. |
| One node owns a name's bucket | Not built. Every trigger would wait for a second node, and fail with it. |
| Each node has the whole bucket, and reports its admissions to its peers at most every 250 ms | Built. It sends nothing while no limited name is admitted. |

Between reports a node assumes that each peer admitted as many as itself, which bounds the first burst. The bucket holds 5 s,
because a stock SDK delivers 5 s of rule matches at once. `TestLimitHoldsForTheWholeCluster` simulates one minute with a limit of 10/s:

| Offered | Ideal | 1 node | 3 nodes | 9 nodes | 40 nodes |
|---|---|---|---|---|---|
| 2/s, evenly or in batches of 10 | 120 | 120 | 120 | 120 | 120 |
| 10/s | 600 | 600 | 600 | 600 | 600 |
| 5,000/s | 650 | 649 | 650 | 653 | 650 |

A limit also answered `overloaded`, which rules retry. A muted name then filled its rule's queue of 4,096, displaced the rule's other
names, and was stored when the mute was lifted. `muted` and `limited` are now final outcomes, and the queue is bounded by name.

## A new leader's limit on bytes

A new leader inherits the rate of triggers but not that of stored bytes, so it may refuse for `bytes` until it has stored some. We tried the inherited rate
times the size of a trace for the first 10 s. The only pair of runs was on a machine with a load average of 135, so it showed nothing, and the change was not kept.

## Refusals in the incident

`incident.yaml` with 64 hosts at 34,000/s on 10 cores stored 99.3% and 87.6% of the unaffected requests whole. After a paused host returned, the search for traces that it might
complete took up to 62% of the coordinators' CPU. It now gets a share of one core that falls with the tick. The coordinators' CPU fell from 137 and 135 s to 110 and 112 s, and 99.89% and 99.69% were whole.

The remaining refusals came from the returned agent itself, whose heap was full, so that only 2,048 triggers could await an answer. That reserve now grows with the buffer.
One run showed no gain from that (99.71%). Doubling it again and holding the triggers by pointer took `production.yaml` at 130,000/s from 98.1% to 99.1% complete, in one pair of 15 s runs.

## A pacer in place of the hosts' window

Goodput was 65 to 94% of the peak. A log of one shard's inputs at 10 Hz showed four causes.

| Cause | Evidence | Change |
|---|---|---|
| Grants never started at high rates. A batch of refusals counted as one, so each refused trigger took a provisional pin and a round trip. | No grant at 60,000 or 90,000/s offered | `32b0105` counts them all. Alone: 17,016 to 18,477/s short of agents and 17,130 to 17,790/s short of coordinators, one pair each, within noise. |
| The grant then swung between 14 and 1,385/s, because it corrected its whole error before the last correction had taken effect | The same log | It corrects half the error, and no longer doubles in an interval with no refusal. Not measured alone. |
| The hosts' window allowed four times the mean rate whenever the lag read zero, and the lag follows about 0.4 s later | Rates of 5 to 5,500/s within 3 s | A leaky bucket with a proportional-integral rate (`9b2f259`) |
| The leader's limit was 0.25 s of its own throughput, and its latency estimate rose by 2 ms/s at low load only. A longer latency lowered the rate, and so the limit. | The model below | The estimate rises by 0.1 s/s at any load, up to 0.25 s. An event loop that is 125 ms late resets it. |

`feedback_test.go` models a leader and one host, with a tick and feedback delays. Rates are multiples of the capacity or of the offered rate.

| Model | Before | After |
|---|---|---|
| Three times a host's capacity, 0.32 s of feedback delay: range of the rate per second; highest lag | 0.90 to 1.20; 0.34 s | 1.00; 0.26 s |
| With 0.56 s | 0.28 to 1.78; 0.92 s | 0.98 to 1.03; 0.28 s |
| With 0.32 s, and pins that take 65% of the host | 0.57 to 1.17; 0.99 s | 0.99 to 1.01; 0.27 s |
| Half the capacity, and the commit latency rises to 0.32; 0.4; 0.48; 0.6 s: share admitted in 30 s | 1.00; 0.50; 0.35; 0.25 | 1.00; 1.00; 1.00; 0.79 |
| A ramp from zero at a latency of 0.2; 0.32; 0.4; 0.6 s | 0.997; 0.36; 0.21; 0.09 | 0.999; 0.72; 0.48; 0.10 |

The last row is still wrong: a latency above 0.25 s during a ramp is taken for queueing. No real slow disk or link was measured.

### What failed

All three coordinators shared one core, with 90,000/s of `storm.yaml` or 40,000/s of `production.yaml`. These variants were not kept as commits.

| Variant | Result |
|---|---|
| The mean follows the admitted rate while a queue drains | It fell to a fifth of the capacity, and took 5 s to return. Its fall is now bounded. |
| Enforcement ends after 2 s of low lag | In the queue model, the return to ten times capacity took the lag to 1.5 s. The factor now grows with the cube of the time. |
| The latency is the lowest mean of 0.5 s in 5 s, up to 1 s | It absorbed 0.83 s of queueing |
| The first refusal starts the pacer | In the model, a steep ramp met the initial limit, and the rate took 7 s to reach the capacity |
| The burst allowance follows the accepted rate | 0.3% of the accepted traces of `production.yaml` were not whole in one run, and 2.5% of the rare name incomplete in another. With a tick of 80 ms that rate is also 2 s late in a ramp. |
| The burst allowance lasts 2 s, or an integral of the delay with no weight | Accepted traces were lost in 3 of 6 runs. With the weight for a rate that was not stored yet: none in 4 runs, and 11 traces in the 6 final ones. |
| A quarter of the initial allowance | 0.3% were not whole in one run of two |
| A target of 0.15 s | Pin p99 fell from 1.13 to 0.71 s short of agents, with the same goodput. It tolerates 0.1 s less latency, and lost 9% in one pair on `production.yaml`. |
| Less gain (zero rate at 1.75 s); a grant surplus of 1.2 | 39,232 against 46,397/s; no visible change |

### Results at `9b2f259`

Single runs at `9b2f259`, two at a time on seven cores each. One build and load gave 22,000 and 46,000/s within two minutes, so the reference
is the simultaneous run near capacity. It is a lower bound of the peak. Goodput covers the 25 s after a ramp of 3 s, or 20 s with the slow host.

| Short of | Requests/s | Triggers/s | Goodput | Reference: goodput (triggers/s) | Ratio | Accepted and not whole |
|---|---|---|---|---|---|---|
| Coordinator CPU (1 core) | 90,000 | 42,000 | 25,989 | 27,387 (28,000) | 95% | 0 |
| | 90,000 | 84,000 | 22,728 | 25,810 (28,000) | 88% | 1 of 714,620 |
| | 90,000 | 84,000 | 24,134 | The first row's, at another time | 88% | 10 of 747,384 |
| | 250,000 | 250,000 | 23,776 | The first row's, at another time | 87% | 0 |
| Agent CPU (2 cores) | 60,000 | 36,000 | 26,706 | 23,728 (25,000) | 113% | 0 |
| | 60,000 | 60,000 | 22,198 | 22,853 (25,000) | 97% | 0 |
| One slow host (`slow-hot-host.yaml`) | 5,000 | 5,000 | 2,971 | 3,098 (3,500) | 96% | 0 |

No trigger of the rare name was refused. The one trace of the second row was of that name (99.97%). A smaller storm 5 s later was complete in each run.

| Side by side, one pair each | `bae49de` | `9b2f259` |
|---|---|---|
| Short of coordinators, 84,000/s: goodput; rare name complete | 22,107; 99.64% | 24,134; 100% |
| Short of agents, 60,000/s | 22,760; 100% | 28,193; 100% |
| `production.yaml` at 22,000/s on two coordinator cores, with a leader's restart: refused | 0 | 0 |

What remains:

- Once paced, a coordinator loses nothing: an intermediate build accepted 314,598 traces in 13 s at 90,000/s offered, against 297,831 at 26,000/s. The loss is in the
  first 5 s. Folds and second revisions come 1.5 s or more after a trace has left the backlog, so a shard admits twice its capacity for 2 s with a short backlog.
  The node then stalls for over a second, and hosts lose their sessions.
- Short of agents, the rate still varies from second to second. With 32 agents on two cores, a hot agent's lag rises by a second per second even after the rate has halved.
  The cores stay 93 to 98% busy.
- Ten times the agents' capacity was not measured, nor three times that of the slow host.

```sh
# TOTAL and OFFERED are the second and third columns. Short of coordinator CPU, with BUFFER = 1000 * TOTAL + 20000000:
taskset -c 0-1 retrace-sim run scenarios/storm.yaml --node-cpus 2-5 --coordinator-cpus 6 --set warmup_s=2 --set duration_s=37 \
  --set drain_s=4 --set fleet.hosts=32 --set fleet.buffer_bytes=$BUFFER --set background.wrap_s=0 --set background.hot_wrap_s=0 \
  --set classes.0.rate_per_s=$((TOTAL - OFFERED)) --set "triggers=[{name: slow, classes: {payment: 1}, rate_per_s: 100},
    {name: storm, classes: {payment: 1}, start_s: 1, end_s: 29, rate_per_s: $OFFERED, ramp_s: 3, source: leaf, hot_share: 0.8},
    {name: storm, classes: {payment: 1}, start_s: 34, rate_per_s: 8000, source: leaf, hot_share: 0.8}]"
# At 250,000 requests/s the generator has 5 cores and the agents 8.
# Short of agent CPU: --node-cpus 2-3 --coordinator-cpus 4-6, BUFFER = 64000000, and 9 for warmup_s and both wrap times.
taskset -c 0-1 retrace-sim run scenarios/slow-hot-host.yaml --node-cpus 2-6 --set warmup_s=3 --set duration_s=32 --set drain_s=4 \
  --set faults.0.duration_s=31 --set classes.0.rate_per_s=$((TOTAL - OFFERED)) --set "triggers=[{name: slow, classes: {payment: 1}, rate_per_s: 10},
    {name: storm, classes: {payment: 1}, start_s: 1, end_s: 24, rate_per_s: $OFFERED, ramp_s: 3},
    {name: storm, classes: {payment: 1}, start_s: 29, rate_per_s: 1500}]"
```

## Earlier signals

Both roles reported an overload about a second late. A ramp then put 2 s of work ahead, and that work cost more than usual: pins were requested
again, traces took a second revision, and the heap doubled. In one such run a shard stored 50 to 600 traces/s for 4 s on a full core, against 1,300 later.
The profile of a paced coordinator is flat, and the refusal path is not among its large costs. Logs of one shard and of each ack showed the signals:

| Signal | When it rose, in a ramp to about four times capacity |
|---|---|
| The node's scheduling delay, which the hub already sampled for link health | 36 ms at 1.6 s, 182 ms at 1.9 s. In a passing run at 76% of the machine, 34 of 35 samples were at most 13 ms. |
| The backlog of traces | At its limit at 2.5 s |
| The lateness of the timers that fold reports | 115 ms at 2.6 s. A fold's timer backs off with the lag, so overdue folds are no earlier signal. |
| Short of agents: the delay of the hottest host's acks | 260 ms, a second before its input lag left zero. The fixed allowance of 400 ms hid it. Cold hosts answered in under 10 ms. |

### What was tried

One pair each, side by side on a shared machine, with storms of 12 to 25 s. Compare figures only within a row. Two cores differed by about 18% in the first pairs,
so in the rows marked *, the two runs exchanged their scarce core every 0.5 s.

| Change | Short of, triggers/s | Goodput before; after | Pin p99, s | Verdict |
|---|---|---|---|---|
| `579aafb`: a grant follows the pacer's mean, not its own average. It had held the rate down for 3 s after a queue had drained. | Coordinators, 90,000 | 10,887; 11,153 | 1.2; 2.1 | Kept as simpler. No gain is proved. |
| | Agents, 40,000 | 12,211; 13,984 | 1.9; 2.2 | |
| `cf86fc4`: a host's lag starts at its own latency or its gateway's median | Agents, 50,000 | 10,591; 12,087 | 1.6; 1.0 | Kept for the pin latency. Not measured on a fleet. |
| | Agents, 40,000 | 20,898; 16,932 | 1.5; 1.2 | |
| | Agents, 45,000* | 7,234; 8,385 | 2.8; 1.2 | |
| `cd39b75`: eight times the scheduling delay goes to the pacer at once | Coordinators, 90,000* | 21,477; 24,098 | 1.5; 0.8 | Replaced: it refuses at a rate that passes |
| The three, against none | Coordinators, 25,000* | 25,063; 24,121 | 0.6; 0.6 | |
| | Coordinators, 30,000* | 15,521; 15,884 | 1.8; 0.9 | |
| `5849289`: that delay uses the burst allowance, and ends it at 62 ms and twice the stored rate. The falling backlog limit is removed. | Coordinators, 90,000* | 23,593; 21,498 | 1.0; 1.0 | Too late in a ramp |
| The four, against none | Coordinators, 90,000* | 24,366; 22,421 | 1.4; 1.4 | |
| `e77823e`: it ends at 31 ms and 1.5 times the stored rate. All five, against none. | Coordinators, 90,000* | 22,312; 24,805 | 1.3; 0.8 | Kept. The lowest second rose from 4,200 to 20,100. |
| | Coordinators, 27,000* | 27,029; 27,029 | 0.5; 0.6 | Nothing refused on a full core |

### Current results

[docs/performance.md](../docs/performance.md#overload) has the runs of 60 s at `e77823e`. One more was invalid, because the generator was late: the reference at
270,000 requests/s, with 23,952 of 30,000 triggers/s.

What remains is on the hosts, whose rate still swings by ten times within seconds:

- An agent stops evicting while its feed has a queue, and reports input lag only once the ring's reserve is used up. The time for which an eviction has been due would show that earlier. It was not tried.
- Triggers cannot exceed requests, so a high multiple of the capacity needs agents that ingest nearly saturates. The capacity is then a small difference, which multiplies each change of the machine's speed.
  At 60,000 requests/s it was near zero for 10 s at a time in both runs of the pair.
- The slow host passed 4,000/s in one run of 20 s before these changes. At 6,000/s it stored 1,023/s and lost spans of 11 accepted traces, so it was not run at three times its capacity.

```sh
# TOTAL and OFFERED are requests/s and triggers/s. Short of coordinator CPU, with BUFFER = 1000 * TOTAL + 20000000:
taskset -c 0-2 retrace-sim run scenarios/storm.yaml --node-cpus 3-8 --coordinator-cpus 9 --set warmup_s=2 --set duration_s=72 \
  --set drain_s=4 --set fleet.hosts=32 --set fleet.buffer_bytes=$BUFFER --set background.wrap_s=0 --set background.hot_wrap_s=0 \
  --set classes.0.rate_per_s=$((TOTAL - OFFERED)) --set "triggers=[{name: slow, classes: {payment: 1}, rate_per_s: 100},
    {name: storm, classes: {payment: 1}, start_s: 1, end_s: 64, rate_per_s: $OFFERED, ramp_s: 3, source: leaf, hot_share: 0.8},
    {name: storm, classes: {payment: 1}, start_s: 69, rate_per_s: 8000, source: leaf, hot_share: 0.8}]"
# Short of agent CPU: --node-cpus 9 --coordinator-cpus 3-7, 20 hosts, BUFFER = 64000000, and a second storm of 2000/s.
# The runs of a pair share cores 0-7, and exchange cores 8 and 9 every 0.5 s.
taskset -c 0-3 retrace-sim run scenarios/slow-hot-host.yaml --node-cpus 5-9 --set warmup_s=3 --set duration_s=72 --set drain_s=4 \
  --set faults.0.duration_s=71 --set classes.0.rate_per_s=$((TOTAL - OFFERED)) --set "triggers=[{name: slow, classes: {payment: 1}, rate_per_s: 10},
    {name: storm, classes: {payment: 1}, start_s: 1, end_s: 64, rate_per_s: $OFFERED, ramp_s: 3},
    {name: storm, classes: {payment: 1}, start_s: 69, rate_per_s: 1000}]"
```
