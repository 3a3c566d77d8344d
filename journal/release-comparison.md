# Comparison of releases

The work for mixed fleets made a healthy Go fleet slower. This file has every run of the comparison with `2ede818`, `a31326f` and `1ebb676`;
[docs/performance.md](../docs/performance.md) has the commands and hardware. Each section used its own machine, unless it says otherwise.
*Stolen* is the time that the virtual CPUs waited for the physical host, over all runs of one side and round.

## `f818381` against `a31326f`

Three alternating rounds, each commit with its own simulator. No run had a violation.

| Measure | `a31326f` | `f818381` |
|---|---|---|
| Stolen, s | 4; 194; 65 | 133; 33; 10 |
| Short storm at 200,000/s: goodput | 200,045; 96,553 (invalid); 118,184 | 157,477; 135,955; 142,542 |
| Its refusals | 0; 1,258,025; 984,612 | 530,880; 773,759; 695,712 |
| Its incomplete traces | 0 | 0; 2; 3, all `history_expired` |
| Its pin p99, ms | 183; 1,686; 1,353 | 539; 773; 646 |
| Its agent + coordinator cores | 10.7 + 10.8; 11.0 + 6.9; 11.6 + 8.5 | 15.2 + 8.8; 14.4 + 7.9; 14.8 + 8.4 |
| Its coordinator RSS, MB | 1,607; 1,885; 2,170 | 1,821; 1,761; 1,820 |
| `steady.yaml`: pin p99, ms | 9; 19; 11 | 89; 73; 67 |
| Its agent + coordinator cores | 6.4 + 5.1; 7.2 + 5.5; 6.3 + 5.0 | 6.8 + 2.5; 5.9 + 2.3; 5.7 + 2.2 |
| `wide-fanout.yaml`: pin p99, ms | 25; 30; 22 | 144; 89; 76 |
| Its agent + coordinator cores | 7.7 + 5.7; 8.2 + 6.1; 7.9 + 5.9 | 7.0 + 2.7; 6.4 + 2.7; 5.5 + 2.2 |

The storm's medians favour `f818381` only because two runs of `a31326f` were disturbed.

## `f818381` against `2ede818`

`production.yaml` at 100,000/s for 60 s with a 12 s drain, alternately. All runs were valid, and the rare name was 100% complete.

| Measure | `2ede818` | `f818381` |
|---|---|---|
| Stolen, s | 2; 2; 86 | 3; 2; 4 |
| Goodput | 94,242; 99,081; 76,278 | 99,914; 99,969; 99,968 |
| Storm name complete, % | 94.283; 99.109; 76.365 | 99.937; 99.993; 99.993 |
| Refusals | 344,449; 53,674; 1,424,071 | 3,403; 0; 0 |
| Incomplete traces | 0 | 390; 409; 429, all `unreachable` |
| Violations | 0 | 0; 0; 4 `unfinished` |
| Pin p99, ms | 821; 633; 925 | 584; 237; 252 |
| Agent + coordinator cores | 13.4 + 12.9; 13.8 + 13.1; 12.9 + 10.6 | 11.8 + 9.9; 11.5 + 9.4; 11.4 + 9.4 |
| Coordinator RSS, MB | 3,097; 2,901; 2,596 | 2,345; 2,219; 2,201 |

`f818381` alone, between those runs:

| Run | Result |
|---|---|
| 100 KB traces at 50/s on disk | Stored and readable p99 801; 432; 532 ms. Pin p99 20; 20; 21 ms |
| Short storm from stock SDKs at 60,000/s | All complete; pin p99 233 ms; 1,520 MB |
| `hot-host.yaml` for 8 s | None refused; pin p99 24 ms; 0.22 agent core |
| The same with rules and redaction | None refused; 24 ms; 0.39 core; 56 `altered_span` violations |

## Single runs of `f818381`, `a31326f` and `1ebb676`

All runs were valid and had no violation. At most 1.3 s were stolen, but 26 s over the last two runs of `f818381`.

| Run | Commit | Goodput | Pin p99, ms | Readable p50; p99, ms | Agent + coordinator cores |
|---|---|---|---|---|---|
| 100 KB traces at 11,926/s, 10 s | `1ebb676` | 7,027 | 4,965 | 2,566; 5,488 | 7.8 + 3.1 |
| | `a31326f` | All | 147 | 136; 252 | 5.4 + 3.9 |
| | `f818381` | All | 302 | 659; 983 | 7.4 + 2.3 |
| Short storm at 150,000/s | `1ebb676` | 55,471; 3,328 incomplete | 2,836 | | 14.3 + 10.6 |
| | `f818381` | All | 202 | | 12.6 + 7.3 |
| 100 KB traces at 50/s on disk | `a31326f` | All | 6 | 9; 18 | 0.3 + 0.5 |
| The same with a warmup of 6 s | `f818381` | All | 21 | 116; 533 | 0.7 + 1.1 |
| `incident.yaml` at full length | `f818381` | 41,691 | 773 | | 8.8 + 8.5 |

In `incident.yaml`, 99.858% of the storm's unaffected requests were whole and 99.933% of its unrelated ones complete. The refusals were 50,549
`overloaded`, 39,127 `unavailable` and 3 `unanswered`. Unaffected traces that lacked a span had the reasons `spans_dropped` (318),
`unreachable` (315) and `call_unresolved` (203). `2ede818` did not run beside it.

## The builds that led to `f818381`

Each storm had a ramp of 3 s and a peak of 12 or 13 s. Percentages are for the storm's name and the rare name.

### `10e43a5` against `2ede818`

`production.yaml` at 60,000/s with a 12 s drain. A late generator made four of the six runs invalid.

| commit | stolen, s | valid | violations | complete % (dependency_error, slow) | goodput/s | pin p99 ms | coordinator µs/trace | cores: agents, coordinators, generator | coordinator RSS MB | refused `overloaded` |
|-|-|-|-|-|-|-|-|-|-|-|
| `2ede818` | 353 | no | 9,493 (9,486 lost_after_acceptance, 7 unfinished) | 58.0, 90.7 | 33,068 | inf | 225 | 9.68, 7.43, 3.09 | 1939 | 335,762 |
| `10e43a5` | 170 | no | 0 | 82.7, 100 | 48,928 | 1249 | 123 | 9.33, 5.99, 3.13 | 1756 | 145,464 |
| `2ede818` | 97 | yes | 0 | 97.3, 100 | 58,203 | 743 | 142 | 11.43, 8.25, 3.12 | 1777 | 22,677 |
| `10e43a5` | 381 | no | 0 | 76.0, 98.6 | 44,842 | 2466 | 114 | 8.84, 5.13, 2.91 | 1749 | 201,906 |
| `2ede818` | 420 | no | 0 | 49.3, 99.5 | 28,327 | 1408 | 153 | 10.00, 4.34, 3.06 | 1746 | 422,884 |
| `10e43a5` | 197 | yes | 0 | 100, 100 | 59,947 | 550 | 106 | 10.25, 6.37, 3.09 | 1634 | 0 |

### `4d005ea` alone

`storm.yaml` at 200,000/s with `--node-niceness 5`. `a31326f` timed out under this commit's simulator in all three runs.

| stolen, s | valid | violations | complete % (dependency_error, slow) | goodput/s | pin p99 ms | coordinator µs/trace | cores: agents, coordinators, generator | coordinator RSS MB | refused `overloaded` |
|-|-|-|-|-|-|-|-|-|-|-|
| `2ede818` | 353 | no | 9,493 (9,486 lost_after_acceptance, 7 unfinished) | 58.0, 90.7 | 33,068 | inf | 225 | 9.68, 7.43, 3.09 | 1939 | 335,762 |
| `10e43a5` | 170 | no | 0 | 82.7, 100 | 48,928 | 1249 | 123 | 9.33, 5.99, 3.13 | 1756 | 145,464 |
| `2ede818` | 97 | yes | 0 | 97.3, 100 | 58,203 | 743 | 142 | 11.43, 8.25, 3.12 | 1777 | 22,677 |
| `10e43a5` | 381 | no | 0 | 76.0, 98.6 | 44,842 | 2466 | 114 | 8.84, 5.13, 2.91 | 1749 | 201,906 |
| `2ede818` | 420 | no | 0 | 49.3, 99.5 | 28,327 | 1408 | 153 | 10.00, 4.34, 3.06 | 1746 | 422,884 |
| `10e43a5` | 197 | yes | 0 | 100, 100 | 59,947 | 550 | 106 | 10.25, 6.37, 3.09 | 1634 | 0 |

### `bd82df6` against `a31326f`

All runs were valid and had no violation, with at most 14 s stolen. The `production.yaml` rows are `bd82df6` with `--node-niceness 5`.
Causes are the overload decisions of one coordinator.

| run | complete % (dependency_error, slow) | goodput/s | pin p99 ms | cores: agents, coordinators, generator | RSS MB | min history s | refused overloaded (unavailable) | causes | incomplete reasons |
|-|-|-|-|-|-|-|-|-|-|
| storm 200k `a31326f` | 69.9, 100 | 133,555 | 1466 | 10.7, 12.8, 4.2 | 2213 | 2.4 | 803,945 | not read | evicted 25, history_expired 6, spans_dropped 1 |
| storm 200k `a31326f` | 100, 100 | 200,045 | 169 | 10.7, 10.7, 4.5 | 1539 | 4.2 | 0 |  |  |
| storm 200k `a31326f` | 100, 100 | 200,045 | 159 | 10.5, 10.6, 4.5 | 1557 | 4.3 | 0 |  |  |
| storm 200k `bd82df6` | 60.7, 99.988 | 113,015 | 1023 | 13.3, 9.1, 3.3 | 1996 | 1.3 | 1,049,883 | traces 8316, inbox_delay 1741 | evicted 17, history_expired 120, spans_dropped 27 |
| storm 200k `bd82df6` | 59.7, 99.982 | 110,739 | 1023 | 13.3, 9.0, 3.2 | 2001 | 1.3 | 1,077,501 | traces 5931, inbox_delay 1943 | 17, 95, 33 |
| storm 200k `bd82df6` | 58.7, 99.974 | 108,472 | 1043 | 13.3, 9.0, 3.3 | 1959 | 1.3 | 1,103,027 | traces 8428, inbox_delay 3773 | 26, 156, 43 |
| production 100k | 99.555, 100 | 99,629 | 963 | 11.9, 9.1, 3.3 | 2184 | 2.5 | 5,889 | inbox_delay 5 |  |
| production 100k | 100, 100 | 99,962 | 508 | 12.1, 8.9, 3.4 | 2139 | 2.7 | 0 |  |  |
| production 100k | 100, 100 | 99,962 | 478 | 11.8, 8.8, 3.3 | 2166 | 2.7 | 0 |  |  |
| production 150k | 59.8, 99.794 | 83,828 | 1466 | 13.4, 8.7, 4.2 | 2369 | 1.3 | 802,628 (105) | traces 9977, inbox_delay 3722 | call_unresolved 1, evicted 3, parent_not_found 2 |
| production 150k | 59.7, 99.528 | 83,740 | 1686 | 13.6, 8.6, 4.3 | 2452 | 1.1 | 804,487 (750) | traces 6058, inbox_delay 5120, host_lag 1438 | 105, 171, 117, history_expired 4 |
| production 150k | 59.5, 99.844 | 83,010 | 1620 | 13.8, 9.0, 4.0 | 2494 | 1.3 | 808,064 (306) | traces 8585, inbox_delay 2134 | 87, 141, 89, history_expired 1 |

## `eabda88` against `a31326f`

Alternating runs with seeds 7101 to 7103 and each side's default shard count. The storm had a drain of only 3 s.

| Measure | `a31326f`, 6 shards | `eabda88`, 24 shards |
|---|---|---|
| Stolen, s | 198; 1; 416 | 7; 5; 283 |
| Short storm at 170,000/s: goodput | 143,923; 169,951; 169,976 | 80,806; 70,988 (invalid); 83,196 (invalid) |
| Its violations (kinds not recorded) | 0 | 18,947; 39,815; 5,768 |
| Its agent + coordinator cores | 11.7 + 9.6; 10.2 + 10.7; 9.9 + 10.3 | 15.3 + 10.8; 15.8 + 12.1; 13.3 + 7.5 |
| 100 KB traces at 12,050/s for 15 s: goodput | 9,457; 12,038; 12,022 | 9,854; 8,780; 8,022 |
| The same at 24,000/s, seed 7102, 8 s drain | 7,614 | 2,951, with 39 violations |
| `steady.yaml`: pin p99, ms | 74; 10; 84 | 54; 36; 130 |
| Its agent CPU, s | 84; 61; 76 | 131; 134; 134 |
| `wide-fanout.yaml`: pin p99, ms | 30; 23; 2,836 (invalid) | 76; 57; 173 |
| Its agent CPU, s | 79; 71; 86 | 154; 153; 144 |
| Durable and readable p99 at 50/s, ms | 20; 14; 57 | 39; 43; 65 |

## `e3d752b` alone

The first guess was that 24 shards explained the whole loss. With 6 shards the overload had no violation, but agent CPU stayed high.
The first four rows (seed 7201) had 204 s stolen, so their rates are low estimates. The last two had 9 s and 42 s.

| Run | Result |
|---|---|
| Short storm at 170,000/s, 20 s drain | Invalid. 58,637/s; 33,888 `unfinished` violations; 160,449 `history_expired`, 104,334 `evicted` |
| The same with `--shards 6`, 5 s drain | 90,256/s; every accepted trace complete |
| `wide-fanout.yaml --shards 6` | Pin p99 95 ms; agent CPU 127 s |
| 100 KB traces at 12,050/s, `--shards 6` | 6,970/s |
| `production.yaml`, seed 7202, 12 s drain | 59,979/s, all complete |
| `incident.yaml`, seed 7203, 20 s drain | 26,429/s; 653 `unfinished` violations; 1,127,764 `spans_dropped`, 959,291 `unreachable`, 237,474 `call_unresolved` |

## `34742b3` against `1ebb676`

`34742b3` sends the periodic feed of all shards in one frame, and shares admission's fixed allowances among a node's shards.
It did not run beside `e3d752b`, so its own gain is unknown. Alternating runs with seeds 7301 to 7303, at most 21 s stolen and no violation.

| Scenario | Offered/s | `1ebb676`: goodput | CPU per trace, µs | Pin p99, ms | `34742b3`: goodput | CPU per trace, µs | Pin p99, ms |
|---|---|---|---|---|---|---|---|
| Short storm | 80,033 | 79,917 | 322 | 1,108 | All | 235 | 103 |
| | 110,062 | 74,757 | 353 | 2,566 | All | 201 | 107 |
| | 140,278 | 67,719 | 394 | 2,780 | All | 184 | 162 |
| 100 KB traces, 10 s | 6,031 | All | 1,760 | 219 | All | 1,280 | 120 |
| | 8,016 | All | 1,350 | 758 | All | 1,100 | 116 |
| | 9,926 | 9,225 | 1,170 | 2,466 | All | 1,060 | 247 |

## The builds that led to `a31326f`

Below, "current" is the commit that each section names, with 6 shards, and `baseline` is `1ebb676`.

### Storm

`retrace-sim run scenarios/storm.yaml --set triggers.1.rate_per_s=RATE`, at full length, offers `RATE` + 2,000. The current
code is `38205b5`. Each side's rate rose after a pass and fell after a failure.

| Seed | `baseline`: offered | Goodput | Stolen, s | Current: offered | Goodput | Pin p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| 441 | 80,000 | 56,628 | 105 | 190,000 | **Passed** | 183 | 18 |
| 442 | 70,000 | **Passed** | 32 | 200,000 | **Passed** | 176 | 2 |
| 443 | 80,000 | **Passed** | 2 | 210,000 | 202,793 | 854 | 6 |

The highest passing rates differ by a factor of 2.5. 200,000 traces/s are 1,222,000 host pins/s and 217 MB/s, on 10.7 cores
for agents, 10.9 for coordinators and 4.5 for the generator. The last run refused the rest, and completed every accepted trace.
With 40 s stolen, two runs of `58d29c1` at 200,000/s gave 177,452 and 182,406.
CPU binds, apparently first in the single event loop of each shard: `--shards 12` passed two short runs at
200,000/s on a machine where 6 shards failed four ([journal](batching.md#what-binds-at-200000s)).

### Full-size traces

`taskset -c 11-31 retrace-sim run scenarios/full-size-traces.yaml --node-cpus 0-10 --set triggers.0.rate_per_s=12050`, at
full length, at `38205b5`. That is 241,000 host pins/s and 1.2 GB/s.

| Seed | `baseline`: goodput | CPU-s per 1,000 | Current: goodput | CPU-s per 1,000 | Readable p99, ms |
|---|---|---|---|---|---|
| 451 | 7,666 | 1.43 | 12,076, all offered | 0.75 | 237 |
| 452 | 7,361 | 1.48 | 12,069, all offered | 0.77 | 279 |
| 453 | 7,851 | 1.39 | 12,042, all offered | 0.72 | 183 |

There is little margin. Runs of 20 s on other machines took up to 0.86 CPU-s, and two runs of `0ec09fc` with over a tenth
of their CPU time stolen gave 9,675 and 9,893/s. Late pins find their spans already compressed, which costs more CPU
([journal](full-size-traces.md)).

Hindsight `c534f2c` passed 3,000/s at 2.5 CPU-s per 1,000 on 11 cores of a shared machine, and one of two 10 s runs at
4,000/s. It keeps one unsynced copy, and its readable p99 at 50/s was 202 and 244 ms. It did not run beside the current
code, so read no exact ratio from this.

### Latency

The p99 of the slowest trigger name in ms, at `40a91b9`, with `--set warmup_s=2 --set duration_s=12` and seeds 461 to 463.
This was another machine than the one above. The runs of the first two scenarios had 11 to 53 s stolen,
and the current code's first `steady.yaml` run 76 s.

| Scenario | Measure | `baseline` | Current |
|---|---|---|---|
| `steady.yaml` | Pin | 31.5, 37.7, 26.8 | 24.8, 13.6, 14.4 |
| `steady.yaml` | Readable, name `slow` | 215, 156, 187 | 202, 176, 191 |
| `wide-fanout.yaml` | Pin | 94.6, 79.1, 77.5 | 43.4, 47.9, 35.5 |
| `full-size-traces.yaml --node-cpus 0-10 --set triggers.0.rate_per_s=50 --data-dir DISK` | Durable and readable | 22.0, 20.7, 21.1 | 19.9, 23.8, 23.3 |

The figure for a killed leader is for the triggers from 25 s to 30 s of one run of `storm-faults.yaml`, which were all
complete. The plot shows a whole shared run of an older build. There, a leader that was cut off instead gave about 570 ms.

![Pin latency in storm-faults.yaml](../docs/images/storm-faults.svg)

### Overload

The three coordinators shared one core (`--node-cpus 1-23 --coordinator-cpus 0`), so that one machine could offer ten times
their capacity. `storm.yaml` ran at `3714a14` with a 20 s peak and a rare name at 500/s, which was 100% complete in every run.

```sh
taskset -c 24-31 retrace-sim run scenarios/storm.yaml --node-cpus 1-23 --coordinator-cpus 0 --set seed=431 \
  --set warmup_s=2 --set duration_s=25 --set drain_s=6 --set triggers.0.rate_per_s=500 \
  --set triggers.1.start_s=2 --set triggers.1.end_s=25 --set triggers.1.rate_per_s=200000   # or 24000
```

![Goodput against offered load](../docs/images/overload.svg)

| Seed | Goodput at 24,500/s | At 200,500/s | Ratio | Accepted and marked incomplete | Pin p99 |
|---|---|---|---|---|---|
| 431 | 19,782 | 15,502 | 78% | 3 of 376,000 | 1.6 s |
| 432 | 19,538 | 15,352 | 79% | 3 of 381,000 | 1.6 s |
| 433 | 21,252 | 18,055 | 85% | 2 of 437,000 | 1.6 s |

The last two columns are for 200,500/s. The leader reads and answers every refused trigger, on the core that the accepted ones need.

A leader's memory is bounded per shard by 300,000 unfinished traces and 256 MiB of span data. With two led shards on each
coordinator, the highest RSS in the storms from the Go library was 3.5 GB.

### Stock SDKs

`retrace-sim run scenarios/storm.yaml --set ingest=otlp --set drain_s=45`, at full length, at `8521b89` and `5f77639`. The
rare name and every accepted trace were complete. 60,000/s are 366,000 host pins/s and 65 MB/s.

| Seed | Offered/s | Storm name complete | Pin p99, ms | Agent and coordinator cores | Coordinator RSS, GB |
|---|---|---|---|---|---|
| 311 | 60,000 | 100% | 279 | 16.5 | 5.4 |
| 312 | 60,000 | 100% | 268 | 14.4 | 5.8 |
| 313 | 60,000 | 99.87% | 347 | 17.9 | 6.3 |
| 314 | 90,000 | 97.95% | 925 | 20.8 | 8.6 |

Seed 313 was the first run on a fresh machine, and refused one burst. Untouched memory is the suspected cause
([journal](broadcast-subscriptions.md)).

With one agent dead, a leaf span on that host can be absent from a `complete` trace, which then has a `host_unverified`
warning ([limits](../docs/completeness.md)). The simulator writes no client spans, so it reports those traces as violations.

## `145b81a` against `a31326f`

The short storm at 170,000/s with a 10 s drain, alternately. Other tenants took much CPU time. Only the last run of `a31326f` was valid, and none had a violation.

| Seed | `a31326f` | `145b81a` | Its accepted traces that were `incomplete` |
|---|---|---|---|
| 1710 | 125,917 | 110,894 | 0 |
| 1711 | 128,689 | 103,268 | 0 |
| 1712 | 170,026 | 81,697 | 218,432 |

The storm behind proxies with four agents cut off and a hot one paused (seed 5103), of which `a31326f` completed 7%, ran once at `145b81a`. It was valid,
with no violation and 2.1 GB. Of the unaffected requests, 99.82% were whole and 0.18% refused.

## Before and after acceptance waits for storage

Alternating valid runs on 32 cores, with the commands of [docs/performance.md](../docs/performance.md#repeatability). Both commits were overloaded. A build shared the machine
with one of the first runs. The ranges overlap, so they show neither a gain nor a loss.

| | `2e7d336` | `abae630` |
|---|---|---|
| `production.yaml` at 130,000/s: goodput | 64,454; 89,724; 89,449 | 83,552; 91,525; 97,286 |
| Coordinator µs per trace | 134, 124, 124 | 132, 129, 126 |
| `unfinished` after a drain of 12 s | 6, 0, 0 | 3, 0, 2 |
| `storm.yaml` at 240,000/s: goodput | 135,851; 123,534; 130,842 | 140,637; 120,273; 132,126 |
| Coordinator µs per trace | 83, 93, 83 | 87, 95, 90 |
| Rare name complete, % | 99.52, 99.92, 99.87 | 99.85, 99.82, 99.93 |

## `6b8915f` on a machine with 9 to 20% steal time

Alternating runs on 32 cores. Every build was overloaded.

| | `6b8915f` | Compared with |
|---|---|---|
| `production.yaml` at 115,000/s for 60 s: goodput | 68,242; 82,450; 62,592 | `58b6a33`: 51,437; 64,405; 44,948 |
| Coordinator µs per trace | 136, 130, 132 | 167, 164, 165 |
| `unfinished` after a drain of 12 s | 0, 8, 1 | 0, 0, 0 |
| `storm.yaml` at 230,000/s for 10 s: goodput | 123,753; 121,229; 128,677 | `a31326f`: 145,140; 123,292; 123,744. `1ebb676`: 7,903; 7,267; 8,566 |
| Accepted traces that were whole, % | 99.92, 99.68, 99.997 | |
| Rare name complete, % | 99.90, 99.51, 99.97 | |

## `fe73527` against the releases

Alternating valid runs with no violation, and the commands of [docs/performance.md](../docs/performance.md). The storms ran at `f7694eb`, which differs only in the handling of large OTLP requests.

| Goodput | This version | `a31326f` | `1ebb676` |
|---|---|---|---|
| `storm.yaml` at 260,000/s | 194,509; 222,563; 225,555 | 254,004; 238,124; 260,026 | 22,445; 17,234; 16,793 |
| `full-size-traces.yaml` at 17,000/s | 9,673; 8,714; 8,962 | 7,706; 8,247; 8,180 | 2,893 |

In an earlier run of that storm nearly all refusals were for `host_lag`. A hot agent took 0.6 to 0.7 core: matches of the feed 26%, ingest 25%, releases 16%. Reads of its spill file were 8%.

## `56809b7` against the releases

Alternating valid runs of `storm.yaml` at 260,000/s for 10 s, with no violation. Each cell is the goodput in thousands, and the share of CPU time that other tenants took.

| `56809b7` | `a31326f` | `b95b940` | `1ebb676` |
|---|---|---|---|
| 205, 6% | 260, 2% | 222, 3% | 16, 2% |
| 210, 6% | 260, 1% | 260, 2% | 16, 7% |
| 196, 5% | 231, 3% | 214, 5% | 15, 5% |

That looked like a loss from the earlier overload signals, so each was removed. With a drain of 3 s, four of these runs had violations; the one examined had only `unfinished`.

| `56809b7` | Without cf86fc4 | Without the scheduling delay | `b95b940` |
|---|---|---|---|
| 192, 5% | 194, 8% | 150, 14% | 231, 2% |
| 212, 5% | 226, 5% | 208, 5% | 183, 9% |

Goodput follows the stolen time more than the build. A loss of about 5% against `b95b940` is neither shown nor excluded.

At 280,000/s a hot agent ran for 0.64 of each second and its threads waited for a core for 0.55 when refusals began. With the hot agents at nice -15 they began 2 s later,
in a run whose generator fell behind. No function has over 4% of the machine's samples. So a finer lock in the agent would not reach the target on this machine.

`production.yaml` at 150,000/s had failed after 30 s, and the cause was the method. With the prepared memory freed during the run in place of before it,
four runs of 60 s were all complete. The code had changed too, but not its CPU time per trace.

Single runs of other measures at this commit:

| Measure | Result |
|---|---|
| Agent cores at 50 MB/s: library; gRPC | 0.097; 0.180 |
| History of 1 GB: `attributes`; `random` | 61.3 s; 15.7 s |
| CPU of the stock SDK over the library's: no exporter; OTLP | 4.0 to 5.6; 14 to 24 |
| `steady.yaml` with 18% stolen: coordinator cores; pin p99 | 1.99; 103 ms |
