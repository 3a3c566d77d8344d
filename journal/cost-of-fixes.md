# Cost of the correctness fixes

In each comparison, release `f6c4e16` and a later commit ran alternately, three times each, each under its own simulator. Cells list the runs in order.
[Performance](../docs/performance.md#cost-of-correctness) has the commands. Runs were valid and had no violation, unless stated.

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

## Go storm and cost on a host, at `b216528`

This comparison and all below it each had a fresh, dedicated 32-core AMD EPYC virtual machine with 128 GiB. Before the first run, 48,000 MiB were written to `/dev/shm` and deleted.
Each run here had two storms, two runs of `hot-host.yaml`, and `benchmarks` with `-duration 3s`, as `-only library` and as `-only agent -rows 'library|gRPC'`.

| Benchmark | Measure | `f6c4e16` | `b216528` |
|---|---|---|---|
| All | Wait for the hypervisor's CPUs, s | 2; 22; 8 | 27; 14; 18 |
| Storm, 260,000/s | Goodput | 173,601; 139,339; 172,456 | 107,833; 114,512; 109,949 |
| | Refused as `overloaded` | 871,920; 1,210,624; 878,990 | 1,514,106; 1,456,286; 1,500,693 |
| | Accepted storm traces that are whole, % | 100; 99.999; 99.997 | 98.885; 99.574; 99.320 |
| | Rare name complete, % | 99.990; 99.987; 99.983 | 98.538; 99.139; 99.376 |
| | Coordinator CPU per trace, µs | 52; 55; 50 | 78; 75; 78 |
| | Agent cores | 14.9; 14.3; 14.8 | 14.1; 14.1; 14.0 |
| | Coordinator RSS, MB | 1,818; 1,671; 1,747 | 2,316; 2,043; 2,096 |
| | Pin p99, ms | 1,023; 1,130; 907 | Over 1% lost a span; 1,466; 1,588 |
| Storm, 120,000/s | Complete | All; all; all | All; all; all |
| | Coordinator CPU per trace, µs | 41; 41; 43 | 54; 49; 54 |
| | Agent cores | 8.55; 8.72; 8.87 | 9.48; 8.86; 9.42 |
| | Coordinator RSS, MB | 984; 977; 1,002 | 1,274; 1,254; 1,285 |
| | Pin p99, ms | 176; 176; 176 | 179; 176; 183 |
| Hot host | Agent cores | 0.23; 0.25; 0.22 | 0.26; 0.23; 0.25 |
| | Pin p99, ms | 24; 24; 23 | 24; 24; 24 |
| With rules and redaction | Agent cores | 0.36; 0.35; 0.38 | 0.49; 0.46; 0.47 |
| | Pin p99, ms | 24; 24; 24 | 327; 268; 354 |
| Agent cores at 50 MB/s | Go library | 0.117; 0.130; 0.127 | 0.160; 0.123; 0.143 |
| | With ten rules | 0.153; 0.150; 0.180 | 0.200; 0.177; 0.197 |
| | OTLP/gRPC | 0.187; 0.190; 0.237 | 0.213; 0.213; 0.240 |
| | With ten rules | 0.233; 0.273; 0.313 | 0.240; 0.267; 0.257 |
| Highest MB/s | Go library | 529; 542; 538 | 460; 541; 449 |
| | With ten rules | 430; 413; 410 | 427; 395; 325 |
| | OTLP/gRPC | 457; 404; 368 | 429; 384; 323 |
| | With ten rules | 382; 360; 331 | 323; 325; 274 |
| Go library, CPU ns per span | `Start`, 1 goroutine | 1,012; 939; 931 | 1,311; 1,120; 1,163 |
| | `SetAttributes`, 1 goroutine | 1,039; 919; 829 | 1,183; 998; 1,345 |
| | `Start`, 32 goroutines | 1,162; 1,167; 1,064 | 1,317; 1,235; 1,459 |
| | `SetAttributes`, 32 goroutines | 1,172; 1,105; 1,164 | 1,350; 1,237; 1,196 |
| | Allocations, rounded | 1; 1; 1 | 2; 2; 2 |

Every run with redaction, of either commit and in the profiled comparison too, had 56 `altered_span` violations: [IDs that are valid card numbers](redaction.md#cost-on-a-hot-host).

## Broken hosts at 60,000/s, at `3081620`

| Measure | `f6c4e16` | `3081620` |
|---|---|---|
| Wait for the hypervisor's CPUs, s | 9; 1; 6 | 4; 7; 5 |
| Refused as `unavailable`; each run also had 9 `unanswered` | 502; 502; 483 | 322; 411; 506 |
| Unaffected traces that lack a span | 104; 108; 76 | 923; 113; 104 |
| Records that never reached an agent | 53,919 in each | 58,715; 53,919; 53,919 |
| Storm requests: complete, % | 62.204; 62.231; 62.142 | 0.011; 0.011; 0 |
| Whole, % | 94.268; 94.324; 94.269 | 94.066; 94.206; 94.251 |
| Unaffected and whole, % | 99.981; 99.981; 99.986 | 99.839; 99.980; 99.981 |
| Pin p99, ms | 1,588; 1,437; 1,557 | 1,588; 1,863; 1,588 |
| Readable p50, ms | 1,408; 1,380; 1,380 | 8,024; 8,187; 7,866 |
| Coordinator cores | 4.71; 4.42; 4.60 | 5.97; 5.88; 6.10 |
| Agent cores | 7.08; 6.65; 6.89 | 7.58; 7.38; 7.63 |
| Coordinator RSS, MB | 1,755; 1,797; 1,745 | 2,151; 2,047; 2,080 |
| Pins at the end | 0; 0; 0 | 334; 316; 0 |

In all six runs, only one hot plug-in host lost earlier spans of unaffected requests, and the first sample is from just after the pause.
The run with 923 is the only one in which more records were dropped before an agent.

## Profiled Go storm and hot host, at `d05a2ea`

The storm ran at 260,000/s with `--profile-dir`. The first storm of `d05a2ea` was invalid; its reason was not printed.

| Measure | `f6c4e16` | `d05a2ea` |
|---|---|---|
| Wait for the hypervisor's CPUs, s | 5; 20; 37 | 10; 46; 15 |
| Goodput | 155,609; 122,153; 118,144 | 120,952; 95,834; 99,281 |
| Accepted storm traces that are whole, % | 100; 99.462; 99.958 | 99.904; 99.963; 99.072 |
| Rare name complete, % | 99.993; 99.346; 99.763 | 99.883; 99.943; 97.964 |
| Traces that lack a span, with `evicted` | 2; 3,538; 511 | 1,524; 495; 9,180 |
| Coordinator CPU per trace, µs | 55; 60; 57 | 73; 76; 82 |
| Hot host: agent cores | 0.22; 0.22; 0.24 | 0.25; 0.30; 0.28 |
| With rules and redaction: agent cores | 0.34; 0.39; 0.37 | 0.38; 0.43; 0.47 |
| With rules and redaction: pin p99, ms | 24; 24; 24 | 25; 24; 25 |

Here the release also overwrote spans of accepted traces on hot hosts. The pin latency with redaction is back at the release's; `16d09ae` changed the card number filter in between.

## Broken hosts with a drain of 90 s, at `edc2b2a`

| Measure | `f6c4e16` | `edc2b2a` |
|---|---|---|
| Wait for the hypervisor's CPUs, s | 9; 12; 4 | 8; 20; 27 |
| Pins at the end | 0; 0; 0 | 0; 0; 0 |
| Unaffected traces that lack a span | 108; 107; 100 | 929; 923; 932 |
| Records that never reached an agent | 53,919 in each | 58,715 in each |
| Storm requests: complete, % | 62.021; 62.028; 62.416 | 0.120; 0.141; 0.137 |
| Unaffected and whole, % | 99.981; 99.981; 99.982 | 99.838; 99.839; 99.837 |
| Coordinator cores | 4.85; 4.93; 4.44 | 5.78; 6.49; 6.27 |

## Two variants of admission at 260,000/s

An experiment scaled the admission controller's delay by up to 2 (on `603900f`) or 4 (on `6bf3eb6`) when hosts evict quickly. They alternated four times, with no unmodified commit.
Only the last run was valid, so this shows little.

| Measure | Up to 2 | Up to 4 |
|---|---|---|
| Wait for the hypervisor's CPUs, s | 73; 235; 157; 114 | 205; 138; 150; 81 |
| Goodput | 63,101; 37,072; 34,704; 45,909 | 17,852; 26,692; 48,178; 69,401 |
| Accepted storm traces that are whole, % | 97.324; 98.991; 99.711; 98.353 | 99.883; 98.869; 99.919; 99.914 |

## Three storms at `1a5d3fa`

At 260,000/s, the third run of `f6c4e16` and the first of `1a5d3fa` were invalid: 1.6% and 1.3% of spans were over 100 ms late.

| Scenario | Measure | `f6c4e16` | `1a5d3fa` |
|---|---|---|---|
| All | Wait for the hypervisor's CPUs, s | 12; 11; 23 | 25; 13; 4 |
| `production.yaml` | Complete, of 755,847 requests | All; all; all | All; all; all |
| | Coordinator CPU per trace, µs | 66.5; 63.8; 63.0 | 75.5; 77.0; 76.6 |
| | Agent cores | 6.42; 6.30; 6.26 | 6.57; 6.84; 6.74 |
| | Coordinator RSS, MB | 1,308; 1,301; 1,312 | 1,461; 1,442; 1,420 |
| | Pin p99, ms | 262; 262; 268 | 262; 262; 268 |
| | Pins at the end | 1; 1; 1 | 1; 1; 1 |
| `incident.yaml` | Refused, as `unavailable` or `unanswered` | 462; 476; 471 | 470; 454; 512 |
| | Unaffected traces that lack a span | 105; 113; 104 | 108; 915; 888 |
| | Records that never reached an agent | 53,919 in each | 53,919; 58,715; 58,715 |
| | Storm requests: complete, % | 62.300; 62.137; 62.295 | 0.017; 0; 0 |
| | Unaffected and whole, % | 99.981; 99.980; 99.981 | 99.981; 99.840; 99.845 |
| | Readable p50, ms | 1,408; 1,353; 1,326 | 8,187; 8,024; 8,352 |
| | Coordinator cores | 4.72; 4.73; 4.29 | 5.82; 5.93; 5.86 |
| | Coordinator RSS, MB | 1,725; 1,765; 1,771 | 1,972; 2,150; 2,065 |
| | Pins at the end | 0; 0; 0 | 378; 0; 326 |
| `storm.yaml`, 260,000/s | Goodput | 157,256; 156,807; 127,757 | 109,136; 118,471; 136,361 |
| | Accepted storm traces that are whole, % | 99.940; 99.862; 99.440 | 99.261; 99.711; 99.890 |
| | Rare name complete, % | 99.897; 99.897; 99.419 | 99.369; 99.403; 99.696 |
| | Coordinator CPU per trace, µs | 53.6; 53.9; 60.1 | 76.4; 71.6; 68.6 |
| | Coordinator RSS, MB | 1,797; 1,783; 1,732 | 2,059; 2,111; 2,168 |

In the last three comparisons of `incident.yaml`, either 53,919 or 58,715 records never reached an agent. The higher count occurred in six of nine runs with the fixes and in none of
nine of the release, and each time about 900 unaffected traces lacked a span instead of about 100. One more dropped export batch of the paused host would explain it; that is not confirmed.

## Storms and cost on a host, at `1a1b108`

Each run had `benchmarks`, `production.yaml` and two storms with a drain of 8 s. Only the runs of `1a1b108` ended with `incident.yaml`.

| Scenario | Measure | `f6c4e16` | `1a1b108` |
|---|---|---|---|
| All | Wait for the hypervisor's CPUs, s | 17; 3; 2 | 2; 9; 135 |
| `production.yaml` | Whole but `incomplete`, with `history_expired` | 0; 0; 0 | 1; 1; 1 |
| | Coordinator CPU per trace, µs | 66; 63; 61 | 77; 82; 74 |
| | Agent cores | 6.49; 6.29; 6.12 | 6.92; 7.17; 6.72 |
| | Coordinator RSS, MB | 1,319; 1,304; 1,324 | 1,456; 1,475; 1,412 |
| | Pin p99, ms | 268; 262; 262 | 268; 268; 262 |
| `storm.yaml`, 260,000/s | Goodput | 143,368; 160,987; 150,942 | 134,158; 115,676; 150,627 |
| | Accepted storm traces that are whole, % | 99.72; 99.996; 99.999 | 99.90; 99.62; 99.52 |
| | Rare name complete, % | 99.789; 99.986; 99.996 | 99.833; 99.532; 99.626 |
| | Coordinator CPU per trace, µs | 55; 55; 58 | 70; 77; 65 |
| `storm.yaml`, 120,000/s | Complete | All; all; all | All; all; all |
| | Coordinator CPU per trace, µs | 42; 40; 42 | 51; 56; 48 |
| | Coordinator RSS, MB | 1,013; 1,004; 983 | 1,285; 1,309; 1,315 |
| `incident.yaml` | Refused | | 459; 476; 15,373 |
| | Unaffected storm requests that are whole, % | | 100; 100; 96.501 |
| | Readable p50, ms | | 8,352; 8,187; 9,801 |
| | Coordinator cores | | 5.89; 5.98; 7.12 |
| Agent cores at 50 MB/s | Go library | 0.137; 0.127; 0.140 | 0.137; 0.140; 0.117 |
| | With ten rules | 0.167; 0.157; 0.157 | 0.147; 0.157; 0.150 |
| | OTLP/gRPC | 0.193; 0.200; 0.210 | 0.223; 0.203; 0.200 |
| | With ten rules | 0.233; 0.247; 0.233 | 0.253; 0.263; 0.237 |
| Go library, CPU ns per span | `Start`, 1 goroutine | 941; 891; 821 | 1,180; 1,023; 979 |

## Storms and the Go library, at `0433d8d`

Each run had `production.yaml`, two storms and `benchmarks -only library`. All were valid, with no violation.

| Scenario | Measure | `f6c4e16` | `0433d8d` |
|---|---|---|---|
| All | Wait for the hypervisor's CPUs, s | 63; 114; 18 | 26; 7; 3 |
| `production.yaml` | Whole but `incomplete` | 0; 0; 0 | 1; 1; 1 |
| | Coordinator CPU per trace, µs | 62; 60; 60 | 78; 76; 75 |
| | Agent cores | 6.13; 5.88; 5.89 | 6.90; 6.87; 6.69 |
| | Coordinator RSS, MB | 1,297; 1,271; 1,343 | 1,454; 1,453; 1,461 |
| | Pin p99, ms | 262; 262; 262 | 273; 268; 268 |
| `storm.yaml`, 260,000/s | Goodput | 130,560; 139,567; 170,049 | 96,129; 113,421; 125,382 |
| | Accepted storm traces that are whole, % | 99.75; 99.998; 99.99 | 98.13; 98.50; 98.80 |
| | Rare name complete, % | 99.50; 99.97; 99.99 | 97.92; 97.62; 98.11 |
| | Coordinator CPU per trace, µs | 57; 56; 51 | 86; 76; 71 |
| `storm.yaml`, 120,000/s | Complete | All; all; all | All; all; all |
| | Coordinator CPU per trace, µs | 42; 47; 43 | 54; 54; 52 |
| | Coordinator RSS, MB | 961; 1,066; 965 | 1,306; 1,293; 1,325 |
| Go library, CPU ns per span | `Start`, 1 goroutine | 796; 1,091; 896 | 1,205; 988; 1,120 |

An earlier comparison, with `c619c38`, waited 11 to 713 s per run for the hypervisor, and four of its six storms were invalid. Its `production.yaml` took 61, 70 and 77 µs per trace at `f6c4e16`, and 89, 85 and 76 µs with the fixes.

## Not measured

The mixed fleet at 150,000/s, storms of 60 s, OTLP over HTTP, the hooks on each HTTP request of the clients, the history of a buffer, export, reads and a fleet of machines.
