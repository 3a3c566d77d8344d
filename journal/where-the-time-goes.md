# Where the time goes

The main job is a storm of 60,000 triggers/s for 60 s on 4,000 hosts. **It was not run at full size:** no cluster was available, so agents, 3 coordinators and the
generator shared one dedicated 32-core AMD EPYC virtual machine with 128 GiB. That machine sustains the full rate on **500 hosts** with the small traces of
`production.yaml` (6 hosts, 1.7 KB), and **a third of the rate on 400 hosts** with those of `fleet-production.yaml` (22 hosts, 9 KB).
The code is that of `ce485041`, or of `ec3bed32` where marked †, with 12 shards, default settings, no TLS and coordinator data on **tmpfs**.
The machine is near its capacity there: only two of six such runs met the target of 99.9% complete, and the others lost over 2 cores to the hypervisor.

## The table

Each column is one valid run with no violation. The first is the one of [six](#repeatability) in which the hypervisor took the least CPU time. Times in seconds start at the end of the ramp.

| | `production.yaml`, 500 hosts, 60,000/s | `fleet-production.yaml`, 400 hosts, 20,000/s |
|---|---|---|
| Requests; refused; accepted and whole | 3,694,540; 0.09%; all | 1,258,279; 0; all |
| **Duration** until all is stored; [limit](#the-limit) | 62.2 s; 61.5 s | 62.1 s; 61.9 s |
| Until the last status; limit with `export_wait` | 67.9 s; 67.5 s | 68.1 s; 67.9 s |
| **CPU** of agents and coordinators; limit | 18.5 cores; 3.2: **5.8 times** | 16.9 cores; 3.5: **4.8 times** |
| **When nodes finished**, s | p50 / p90 / last | p50 / p90 / last |
| Hosts: last trigger due (the schedule) | 60.16 / 60.68 / 61.46 | 60.25 / 60.96 / 61.91 |
| Hosts: last pin | 61.00 / 61.33 / 61.56 | 61.35 / 61.81 / 61.95 |
| Hosts: last trigger accepted | 61.92 / 62.04 / 62.23 | 61.28 / 61.89 / 62.14 |
| Coordinators: last trace stored | 62.22 / 62.23 / 62.23 | 62.07 / 62.14 / 62.14 |
| Hosts: all pins released | 62.17 / 62.28 / 62.51 | 62.12 / 62.30 / 62.61 |
| Coordinators: last final status | 67.78 / 67.87 / 67.87 | 68.08 / 68.10 / 68.10 |
| **One request**, ms from its trigger | p50 / p90 / p99 / max | p50 / p90 / p99 / max |
| First host pinned | 17 / 29 / 60 / 305 | 15 / 26 / 42 / 130 |
| Admitted (`accepted_at`) | 87 / 154 / 256 / 813 | 78 / 128 / 184 / 395 |
| Last host pinned | 206 / 369 / 808 / 1,783 | 204 / 263 / 325 / 536 |
| Stored, and the service has "accepted" | 1,187 / 1,998 / 2,942 / 5,948 | 1,156 / 1,320 / 1,625 / 2,371 |
| Readable (40 polled requests/s) | 1,249 / 2,187 / 3,134 / 4,038 | 1,200 / 1,353 / 1,720 / 2,120 |
| Final status | 6,623 / 7,188 / 7,939 / 10,050 | 6,590 / 6,899 / 7,479 / 8,440 |
| Pins released | Not measured; a pin's mean life was 1.0 s in a like run | Not measured; mean life 1.0 s |
| **Running**, over the 60 s | Cores: % computing / sending / files / other kernel | The same |
| 3 coordinators | 5.9: 77 / 13 / 5 / 6 | 5.6: 76 / 14 / 7 / 3 |
| 40 hot agents | 3.0: 86 / 6 / 0 / 8 | 3.0: 87 / 6 / 0 / 7 |
| Other agents | 9.7: 78 / 7 / 0 / 15 | 8.2: 82 / 6 / 0 / 12 |
| Generator; idle; stolen, cores | 4.2; 8.2; 0.7 | 4.7; 9.6; 0.3 |
| **Waiting**, % of the time | Running / for a processor / for input or a timer | The same |
| A shard's event loop | 26 / 3 / 71, and 0.5 for locks | 24 / 2 / 73, and 0.1 for locks |
| A hot agent | 7 / 30 / 63 | 8 / 22 / 70 |
| Another agent | 2 / 15 / 83 | 2 / 12 / 86 |
| For a disk | 0 (tmpfs; see [disk](#limits)) | 0 |

With three coordinators, p90 is the last. No phase has a long tail: from 90% to the last host takes at most 0.31 s, and the schedule's own tail is 0.8 to 1 s.

**Nodes mostly wait, and for timers.** A request is pinned everywhere after 0.2 s, and then waits 1 s to be stored and 5.4 s more for its status.

| Wait | Evidence, from storms of 12 s on 500 hosts |
|---|---|
| Status: `export_wait` (6 s), because a fifth of the services use stock SDKs | With only the Go library and no messages, the median status takes 311 ms, against 6,510. |
| Storage: every host's answer to the feed, then a hold of 16 ticks (`statusTickCount`) that is meant to save a revision | Acceptance takes 621 ms at 4,000/s, with 18 idle cores, and 1,128 ms at 60,000/s. A segment's write takes 2 and 17 ms of that. With only the Go library it takes 470 ms. In two pairs†, a trial build with 2 ticks took 815 and 797 ms, against 1,163 and 1,126. Its coordinators took 5.43 and 5.37 cores, against 5.52 and 5.15. The rest was not split further. |
| Pin: the exporters' batches of 200 ms, the tick, and a processor | With only the Go library the last pin takes 93 ms, against 188. 77 agent threads are runnable on average while 9 cores are idle, so agents wake in bursts, as the feed's common tick implies. |

## Why the last ones were last

- **Nodes: the schedule.** The last status belongs to a request that was due at 61.45 s, and in the second column at 61.91 s. No host is slow: mean pin latency by host is 220 / 226 / 232 ms (p50 / p90 / max).
- **Requests, second column: more work, and waiting for the request itself.** The slowest 1% to be accepted have 65 hosts against a mean of 22, and ran 0.46 s past their trigger against 0.09. No second holds over 5% of them.
- **Requests, first column: a period of backlog.** The slowest 1% to be accepted have nearly the usual size (7.6 hosts against 6.1), and 73% of them were due in three seconds between 54 and 58 s.
  Four of the six runs, and one on 750 hosts with no stolen time, have that peak between 49 and 58 s. **Its cause was not isolated.**
  In the run† that looked for it, the machine's load rose from 22 to 24 cores after 50 s, while the coordinators' CPU and profiles did not change. That run's own peak, at 3 to 6 s, was just before the hypervisor took 6 cores.

## The limit

The load is open loop, so no system can finish before the last trigger is due, and duration says little. The CPU limit applies the [unit costs](../docs/performance.md#rooflines), which were not measured again, to each run's rates.
It omits OTLP's transport, the feed and erasure coding, so it is low. On 32 cores it equals 6.0 and 6.6 s for the whole storm.

| Cores | First column | Second column |
|---|---|---|
| 0.27 µs per span, triggered or not | 1.6 million/s: 0.44 | 2.4 million/s: 0.65 |
| 3.7 µs per host pin | 368,000/s: 1.36 | 437,000/s: 1.62 |
| Compress twice at 1.3 GB/s | 104 MB/s: 0.16 | 175 MB/s: 0.27 |
| Write at 1.4 GB/s; 0.8 µs per index entry | 145 MB/s: 0.25 | 203 MB/s: 0.19 |
| 50 frames/s per host at 40 µs | 1.0 | 0.8 |

## Repeatability

The first column's six runs, by stolen time. All accepted traces were whole. One or two in each run were `incomplete` (`history_expired`), and five in the second column.
The measured commits had a fix of [A125](bug-false-match-of-stored-fingerprint.md) (`4fbdbc75`) that was reverted afterwards, so later commits may have more.

| Stolen cores | 0.7 | 1.2 | 2.3 | 2.8 | 2.9† | 3.7 |
|---|---|---|---|---|---|---|
| Refused, % | 0.09 | 0.08 | 5.1 | 3.9 | 1.3 | 12.2 |
| Accepted, p50 / p99 ms | 1,187 / 2,942 | 1,221 / 1,703 | 1,361 / 4,525 | 1,453 / 4,027 | 1,440 / 3,198 | 1,485 / 5,376 |
| Last status, s | 67.87 | 67.77 | 67.84 | 67.82 | 67.79 | 68.77 |

## Limits

Each figure is from one run, valid and with no violation unless it says otherwise. The storm lasted 12 s unless it says 60 s. Rates are of complete traces. No run had a `complete` trace that lacked a span.

| Push | Result | How it breaks |
|---|---|---|
| 750 hosts, 60 s | 2.3% refused | Agents take 15.3 cores. Another run, with 11.6 cores stolen, was invalid and refused 97%. |
| 1,000 hosts, 32 MB buffers | 42,100/s of 60,000 | Agents take 16.8 cores, and 125 of their threads wait. Admission refuses for the backlog of traces. |
| 2,000 hosts, 16 MB buffers | **Invalid:** 11% of triggers were late | 563 agent threads wait, and coordinators get 1 core. 99% were refused, and none of the 8,740 others finished in a drain of 10 s. The machine has 20,000 threads, so 4,000 agents would exceed its 32,768 process IDs. |
| The same†, drain of 45 s | 1,100/s; **11,210 `unfinished` violations** | Valid, but 93% are refused. A fifth of the accepted traces have no status 45 s after the storm, while background traffic continues. Whether they finish later was not measured. |
| 150,000/s on 128 hosts | 121,000/s | Backlog of traces, with 3.8 idle cores. History falls to 1.5 s. |
| `fleet-production.yaml`, 400 hosts, 30,000/s; 60,000/s | 26,400/s; 16,100/s | Goodput falls past its peak as ingest takes the processors. At 60,000/s, 177 accepted traces lack spans, with 1.5 s of history. |
| The same on 1,000 hosts, 30,000/s | 7,900/s | 1,161 accepted traces lack spans, with 1.3 s of history. |
| All nodes' data on one virtual **disk**, 60 s, drain of 50 s | 40,300/s; **371 `late_finish` violations** | Raft writes average 15 ms and segment writes 110 ms. Leaders transfer 9 times, 19% are refused, and 501,035 traces list an `unreachable` host although none failed. One sample finished after 49 s. How long shards could not commit was not measured. An earlier run, with 3 cores stolen, left 223,068 unfinished after a drain of 14 s. |
| Hot host†: `single-hot-host.yaml`, 60,000/s; 120,000/s | 55,600/s; 47,200/s | **One agent binds, at 1.0 core, while over 20 are idle.** 7% and 51% are refused for its lag. At 120,000/s it drops spans, so 19% of the accepted traces are `incomplete`, nearly all of them whole. |
| Wide fan-out†: `wide-fanout.yaml`, 2,000/s of 300 hosts; 4,000/s | All, or 586,000 host pins/s; 724,000 | At 4,000/s, 33% are refused, for the backlog of traces. Acceptance p99 is 5.4 s, and 255 accepted traces lack spans, with 1.6 s of history. |
| Large spans†: `large-spans.yaml`, 4,000/s of `large` | 21% complete; 232 MB/s | Hosts drop spans, and about 8,900 accepted traces lack some. Coordinators spend 54% of 9 cores in the kernel's sockets and files. |
| 100 KB traces†: `full-size-traces.yaml`, 17,000/s; 25,000/s; 40,000/s | All, or 1.7 GB/s; then **invalid**, with 8% and 96% of spans late | The generator binds first: all of 25,000/s were complete. At 40,000/s it takes 11 cores and agents 15, and 72% are refused. |

## What stands in the way of twice the limit

Twice the limit is 6.4 cores in the first column.

1. **The agents' cost per host.** They take 12.6 cores, and 7.7 at only 4,000 triggers/s, where a fifth of their time is in the scheduler. Each further host adds about 0.01 core (500 to 750 hosts).
   Every host checks every trigger: in profiles† of 39 ordinary agents, the feed had 28% of the samples and OTLP 12%, while 27% was the profiler's own start. The limit omits both,
   and [verifying every host](../docs/architecture.md#status) requires the feed.
2. **Coordinators take 98 µs per trace,** which alone is 1.8 times the limit. On a mixed fleet they write two revisions per trace (120,000/s†), because the status comes 5 s after the spans.
3. **Latency is set by coordination.** The status cannot precede `export_wait` while any service uses a stock SDK. The hold of 16 ticks is the one cheap candidate: on this fleet it cost 0.34 s and saved at most
   4% of the coordinators' CPU, in two pairs of runs. It was not tried on a Go fleet or in overload, for which it exists.
4. **Overload costs more than the excess.** Past the peak, goodput falls, and hosts with under 2 s of history lose spans of accepted traces. A hot host is bound at one core.

**Not measured:** 4,000 hosts, a real network, TLS, a disk for each coordinator, and failures. [Fleet measurements](../docs/fleet.md) have older runs on 4,000 agents.

## Commands

Before the first run, up to 112 GB were written to `/dev/shm` and deleted. Background traffic is 410 MB/s in all, as in `production.yaml`, so `wrap_s` is hosts × buffer MB / 410. Services are 15% of the hosts.

```sh
go build -o bin/ ./cmd/... ./test/timebench
bin/timebench scenarios/production.yaml --perf --execution-trace trace.out \
  --set fleet.hosts=500 --set fleet.services=75 --set fleet.hot_hosts=40 --set background.wrap_s=78 --set background.hot_wrap_s=78 \
  --set warmup_s=3 --set duration_s=64 --set drain_s=14 --set triggers.1.start_s=1 --set triggers.1.end_s=64 --set triggers.1.rate_per_s=58000 \
  --set 'faults=[{at_s: 1, every_s: 2, action: upgrade, target: random_agent}, {at_s: 2, every_s: 15, action: retire, target: random_agent}]'
go tool trace -pprof=sync trace.out > sync.pprof && go tool pprof -top -focus 'eventLoop..run$' sync.pprof   # and -pprof=sched
```

The second column has `fleet-production.yaml`, 400 hosts, 60 services, a wrap of 62 s, a duration and end of 66 s, and a rate of 18000. The last rows of [Limits](#limits) have `warmup_s=3`, `duration_s=12` and `drain_s=40`, or 10 at the lower rates.
Running and waiting for a processor are from each thread's `schedstat`; the rest of an agent's time is the remainder, and a lower bound. The split of running time is from 10 s of
`perf record`, by kernel stack: "sending" includes receiving, and encoding counts as computing. Event loops are from 2 s of one coordinator's execution trace.
Pins are polled every 250 ms after the storm, and their mean life is their count over their rate. Latencies cover accepted requests and include the generator's tick.
