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
