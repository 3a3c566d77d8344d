# Cost of the correctness fixes

`f6c4e16` (before) and `9371548` (after) ran alternately, three times each, each under its own simulator. Cells list the runs in order.
[Performance](../docs/performance.md#cost-of-correctness) has the commands. All 18 runs were valid, with no violation.

## Mixed fleet at 60,000/s

A dedicated 32-core AMD EPYC virtual machine with 128 GiB ran `production.yaml` and then `incident.yaml` in each run. Beforehand, 30 GB were written to `/dev/shm` and deleted.

| Measure | `f6c4e16` | `9371548` |
|---|---|---|
| Wait for the hypervisor's CPUs over both scenarios, s | 48; 20; 32 | 172; 7; 24 |
| Complete, of 755,847 requests | All; all; all | All; all; all |
| Coordinator CPU per trace, µs | 69; 67; 72 | 86; 81; 76 |
| Coordinator cores | 4.12; 4.01; 4.29 | 5.18; 4.88; 4.56 |
| Agent cores | 6.86; 6.64; 6.99 | 7.35; 7.02; 6.60 |
| Peak coordinator RSS, MB | 1,312; 1,312; 1,319 | 1,415; 1,449; 1,401 |
| Peak agent RSS, MB | 89; 91; 90 | 90; 91; 90 |
| Pin p99 at the peak rate, ms | 267.8; 262.5; 267.8 | 267.8; 284.3; 262.5 |
| Readable p99 of the storm's name, ms | 7,117; 7,117; 7,117 | 7,557; 7,557; 7,557 |
| Pins at the end | 1; 1; 1 | 1; 1; 1 |

An earlier comparison with the same command gave 77, 66 and 61 µs per trace at `f6c4e16`, and 87, 75 and 73 µs at `7ba5e23`. All six runs were 100% complete, with no violation.

## Broken hosts at 60,000/s

| Both trigger names | `f6c4e16` | `9371548` |
|---|---|---|
| Refused as `overloaded` | 0; 0; 0 | 23,705; 0; 0 |
| Refused as `unavailable` | 462; 458; 476 | 480; 461; 506 |
| Refused as `unanswered` | 9; 9; 9 | 9; 9; 9 |
| Unaffected traces that lack a span: `spans_dropped`, and equally `unreachable` | 101; 112; 108 | 5,250; 108; 876 |
| The same: `call_unresolved` | 57; 65; 62 | 3,611; 62; 638 |
| The same: `not_found` | 5; 5; 5 | 245; 5; 39 |

| The storm's name, 782,751 requests | `f6c4e16` | `9371548`, second and third run |
|---|---|---|
| Complete, % | 62.189; 62.183; 62.376 | 0; 0 |
| Whole, % | 94.244; 94.293; 94.258 | 94.215; 94.030 |
| Unaffected requests that were whole, % | 99.982; 99.980; 99.980 | 99.980; 99.847 |
| Pin p99, ms | 2,060; 1,864; 1,353 | 1,755; 2,187 |
| Readable p50, ms | 1,496; 1,526; 1,381 | 8,025; 8,352 |
| Readable p99, ms | 14,049; 13,498; 14,049 | 14,049; 13,770 |

The output filter truncated these reports. It lost the second table for the first and worst run of `9371548`, and CPU and memory for all six.

Two hosts are partitioned throughout the storm and cannot be verified, which probably explains why no trace is `complete`.
The sampled traces that lack a span are from the second after the hot host's pause ends. The cause of their increase is not known.
The worst run waited longest for CPUs, but the run with 876 waited less than two runs of `f6c4e16`.

## Restarts and partitions at 100/s

`smoke-faults.yaml` ran on a shared 32-core machine, with a load average of 0.6 to 3.2 at the start of each run. No trigger was refused, and every trace was whole.

| Measure | `f6c4e16` | `9371548` |
|---|---|---|
| Complete, `error`, % | 100; 100; 100 | 83.094; 83.094; 83.184 |
| Complete, `slow`, % | 100; 100; 100 | 83.368; 83.157; 83.368 |
| Acceptance p99 of the median shard, ms | 645; 645; 512 | 2,048; 2,048; 2,048 |
| Acceptance p99 of the slowest shard, ms | 812; 812; 812 | 2,580; 2,580; 2,580 |
| Pin p99, ms | 219; 376; 211 | 302; 169; 202 |

In the first run of `9371548`, all 268 incomplete traces had the reason `spans_dropped`, and 267 of them were from the hot agent's restart at 13 s or later.

## Not measured

`storm.yaml` at 260,000/s, the mixed fleet at 150,000/s, storms of 60 s, ingest and the Go library.
