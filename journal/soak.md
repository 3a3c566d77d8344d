# Soak test

## Problem

The other scenarios end long before retention deletes anything, so a slow leak would not show in them.

## Method

`soak.yaml` runs for 30 minutes on 12 agents and 3 coordinators, with a retention of 90 s. It has 300 triggers/s, a storm
of 8,000/s in each 100 s, and 54 faults.

- The first plan was to let the final check excuse traces older than the retention, which would have verified under 10%
  of them. The checker instead reads each request 60 s after its start, so it verifies all of them and excuses none.
- A restart resets a leak. Coordinators and hot agents therefore restart only in the first third, and the leak check
  compares the second third with the last.

## Runs

All ran on 4 CPUs of a shared machine, on tmpfs. Run 1 was stopped after 6 minutes, once it had shown the idle streams.
Runs 2 and 3 shared their CPUs for 12 minutes. A pair is the mean per node in the second third and in the last third.

| | Run 2: seed 12, idle streams closed | Run 3: seed 31, also fewer Raft entries |
|---|---|---|
| Requests checked; violations | 3,994,394; 0 | 3,998,131; 0 |
| Refused; incomplete | 10,778; 23,888 | 35,382; 22,035 |
| Pins after the drain | 0 | 0 |
| Coordinator heap, MB | 335, 452 | 252, 289 |
| Coordinator resident memory, MB | 580, 788; peak 1,170 | 451, 518; peak 759 |
| Coordinator goroutines | 188, 192 | 185, 186 |
| Coordinator descriptors | 111, 113 | 108, 108 |
| Coordinator files | 202, 201 | 202, 203 |
| Coordinator disk use, MB | 320, 315 | 314, 318 |
| Agent resident memory with a 64 MB buffer, MB | 94, 96; peak 118 | 93, 95; peak 116 |
| Agent goroutines; descriptors; files | 25; 22; 3 in both thirds | The same |

Nearly all incomplete traces have `buffer_lost` or `spans_dropped`. The second also follows a pause of a hot agent in which
no record was dropped: the library's backlog counts as possible loss for every trace that needs a broadcast.

## What grew

**Idle segment streams.** While a replica was paused, each leader opened up to 32 streams per shard to it and never closed
them. One coordinator had 192, and the lowest descriptor count in 100 s rose from about 70 to as much as 266. Each
maintenance round now closes one, down to 4 on a leader and none elsewhere. The count returns to about 90 after each fault.

**Raft entries in memory.** A replica kept the entries of two checkpoint intervals, 16 to 32 MiB. With 6 replicas that was
two thirds of the live heap, and the heap grows to three times the live size between collections. A replica now keeps 4 to
20 MiB. In heap profiles taken every 100 s, the entries cycled between 88 and 166 MB before, and between 31 and 116 MB after.

**Structures that keep their largest size.** These were not changed until after run 4. The rest of a coordinator's live heap moves between 21
and 111 MB with no trend. Its largest part is the pool of up to 16,384 traversal objects per led shard, which a fault in
a storm fills. A hot agent's heap rises once from 5 to 14 MB, after its first partition in a storm.

## Tolerance of the leak check

The cycle of the Raft entries lasts about 500 s, and starts from zero after a restart with an empty or old disk. It
therefore moves the mean of a 600 s window. That is the rise in coordinator memory above: in run 3 it was 16 MB on the
coordinator that had run longest, and 110 MB on the one that restarted last.

The first tolerance for memory was 10% plus 4 MB of heap or 8 MB of resident memory, which run 2 exceeds. Before run 3 it
became 10% plus 12 MB on an agent and 100 MB on a coordinator. By a mistake that is now fixed, the build of run 3 applied
12 MB to coordinators too, and failed two of them.

A review rejected that change as less strict. A coordinator's mean heap is about twice its live heap, and its resident
memory three times, so with the figures of run 3 each check misses a leak of live heap below this size per 10 minutes
(calculated, not measured):

| Check | Coordinator | Agent |
|---|---|---|
| First: 10% plus 4 MB of heap or 8 MB resident | 15 MB | 4 MB |
| Widened: 10% plus 100 MB or 12 MB | 50 MB, or 7 GB a day | 9 MB |
| Third: 10% plus 2 MB of live heap without Raft entries | 4 MB | 2.4 MB |

The third check removes the noise instead of allowing for it:

- It forces a collection every 10 s, and compares medians. The backlog of one fault adds 60 MB to a sample.
- It subtracts the Raft entries, which a gauge now reports, and limits those to 24 MiB per replica. The most seen was 21.2 MB.
- It compares resident memory outside the Go heap with the first tolerance: about 12 MB on a coordinator, down from 53 MB.

Total resident memory is sampled but no longer compared, so fragmentation of the heap is not checked. Counts and disk use
keep their first tolerance, which misses 25 goroutines in 10 minutes on a coordinator.

## Runs with the third check

These had 5 coordinators, on a shared machine and tmpfs, with 4 cores except for the 16 of run 8. In runs 4 to 6 a separate
process also forced a collection and saved a heap profile every 10 s. Each full run checked 4.0 million requests and left
no pin. **None passed as a whole.** One more run was stopped after 10 minutes, because its commit was superseded.

| Run | Seed | Result | Cause, from the profiles |
|---|---|---|---|
| 4, stopped at 1,405 s | 47 | The live heap of a coordinator moved between 20 and 80 MB, and one median rose from 46 to 74 MB. | The pool of traversals kept the size of the worst fault for a whole term. It now loses an eighth each second. |
| 5, with gateways | 48 | No violation. The leak check failed: one agent rose from 7.1 to 16.7 MB. | Its map of pending triggers kept 7.2 MB after a partition, and its pin slots 2 MB. Both now shrink. |
| 6 | 49 | No violation. The leak check failed: the live heap of two coordinators and an agent, by up to 1.6 MB, and one coordinator's goroutines (221 to 248). | Links kept frame buffers of up to 1 MiB, and idle peer connections lasted a minute. The probe also counted its own garbage, so it now reads the collector's live-heap metric. All three are fixed. |
| 7, code of 311651a | 73 | No violation. The leak check failed: one coordinator rose from 20.18 to 24.21 MB, with a limit of 24.19 MB. The others rose by 2 to 3 MB. | Not established. This run has no profiles. |
| 8, code of 311651a | 74 | The leak check passed: coordinators changed by -0.2 to 1.4 MB. The run failed with 2 `unfinished` violations. | See below. |

Run 5 also showed 1 to 4 MB each in the map of pending traces, stale pointers behind the end of the pool, Raft frame
buffers and the buffers of idle HTTP connections. Those were fixed too. No tolerance changed after any of these runs.

**The rise in run 7.** After its drain the coordinators had 12 to 16 MB, less than their medians in the second third. In
the profiles of run 6 no allocation site apart from the Raft entries rose by more than 1.5 MB. At the end of run 8 the
largest other sites were the open index tables, at 3.0 and 2.4 MB. That suggests work in progress on busy cores, but
does not rule out a leak of 1 to 3 MB in 10 minutes.

**The violations in run 8.** Two requests started at 510.5 s, while a hot agent restarted with an old buffer, and were
still `collecting` when they were read 60 s later. Short runs with only that fault have no violation, but a few traces
wait about 35 s. The leader of both traces' shards was partitioned at 535 s, and in that build each new leader started
the 35 s again, which ends just after the read. This cause is inferred from the times and was not reproduced. A first
guess, a reopening by the last broadcast, came from computing the shards wrongly.

**Run 9** repeated the first 570 s of seed 74 at `f8328e4`, in which a new leader continues the wait from the time at which it
applied the trigger. The violations at 510 s were gone, but the run failed again, on a shared machine:

- One of 1.1 million requests, from 183.6 s, was still `collecting` after 60 s. A coordinator was restarted at 210 s, and a restart
  loses those times, so the wait probably began again when leadership returned to it. A trigger's age has to be replicated.
- One coordinator's live heap rose from 14.2 to 19.1 MB, against a limit of 17.6 MB. The other four changed by -2.8 to 0.2 MB.

## The current check

A review found the third check less strict than the first in three cases ([fault-testing.md](fault-testing.md)). The current one has every
rule of the first with its first tolerance, plus those of the third, and forces no collection. The product changed to pass it. These changes were
measured only together: a coordinator's mean heap fell from about 270 MB in run 3 to 45 MB, and its resident memory from about 480 MB to 125 MB. Those
figures include the fixes after runs 4 to 6.

| Cause | Change |
|---|---|
| Raft entries accumulated for about 500 s between checkpoints. | A checkpoint is due after 10 s and 256 KiB. A replica now holds 0.4 MB on average. |
| Index and segment buffers were in constant use, so each kept the size of the largest burst. | An oversized buffer is dropped. |
| Elections and restarts began a trace's wait again. | The age of a trigger is replicated ([trigger-age.md](trigger-age.md)). |

Every run that finished since then has passed, with no violation and no pin left. Each had 4 cores of a shared machine. Two more runs of
seed 76 were stopped after 18 and 12 minutes, because their commits were superseded.

| Commit | Seed | Coordinators | Minutes | Requests | Refused; incomplete |
|---|---|---|---|---|---|
| `3714a14` | 73 | 5 | 30 | 3,997,874 | 7,474; 26,732 |
| `3714a14` | 74 | 5 | 30 | 3,999,410 | 15,838; 24,082 |
| `3714a14` | 75 | 3 | 30 | 3,994,116 | 24,150; 21,338 |
| `0f8d2d5` | 77 | 3 | 30 | 3,998,422 | 19,724; 21,869 |
| `0f8d2d5` | 78 | 3 | 90 | 11,985,263 | 78,628; 67,112 |
| `38205b5` | 76 | 5 | 30 | 3,997,847 | 25,204; 23,416 |
| `40a91b9` | 79 | 3 | 30 | 3,994,783 | 21,801; 22,190 |

Within the tolerance, the coordinators' live heap still rose by about 1 MB from the second third to the last, so 30 minutes could not rule out a
slow leak. The 90-minute run repeated the storms and the last two thirds of the faults, with no coordinator restart after 10 minutes. It shows
that the rise ends after about 40 minutes. The values are per coordinator, in MB:

| Minutes up to | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|---|
| Live heap, median | 12.0 | 13.2 | 14.1 | 14.8 | 15.1 | 14.5 | 14.7 | 15.0 | 14.7 |
| Resident memory, mean | 108 | 117 | 121 | 123 | 127 | 128 | 125 | 128 | 127 |
| Its part outside the Go heap | 35.2 | 39.7 | 41.1 | 41.7 | 41.5 | 41.7 | 42.3 | 42.3 | 42.6 |
| Disk use | 249 | 284 | 284 | 283 | 285 | 284 | 284 | 285 | 286 |

The part outside the heap still rose by 0.9 MB in the last 50 minutes, which I did not explain. Goroutines stayed at 172 to 175, files at 202 to
203, and an agent's resident memory at 79 MB.

## Mixed ingest

A soak with mixed ingest, proxies, upgrades and scale-in ran at `ca6f36d` on a shared machine. Its 4.0 million requests had no violation and left no pin.
**The leak check failed** on one coordinator: its live heap grew from 73 to 84 MB, its RSS from 436 to 504 MB and its descriptors from 278 to 310.
The sums over all coordinators rose by 3 to 5%, so moved leaders may explain it. That is unconfirmed, and the run was not repeated.

Three runs of seed 81 followed. Each checked 3,998,485 requests with no violation and left no pin. The last two had 4 cores of a shared machine,
and saved each coordinator's metrics and heap profile every 10 s. **The run before the changes below passed, and the run after them failed.**

| Code | Leak check | Median live heap of coordinators 0; 1; 2 in both thirds, MB | Mean heap, MB | Peak RSS, MB |
|---|---|---|---|---|
| `c64fd4d` | Failed | Flat; flat; 70, 92 | Flat; flat; 190, 221 | |
| `a1f6b9d` | Passed | 56, 56; 67, 68; 97, 93 | 153, 143; 193, 191; 245, 236 | 791 |
| `feeb8e2` with the three changes | Failed on coordinator 2, also with an RSS of 234, 294 MB | 57, 54; 48, 52; 50, 57 | 137, 123; 124, 123; 116, 138 | 600 |

**The profiles show no leak.** In the last run, each coordinator's live heap just before each of the last 12 storms was 37 to 46 MB, with no trend.
The late window's feed keys, with their index and filter, are about 20 MB of that. A storm adds 18,000 to 28,000 parked traces to a coordinator with four shards.

| What the run at `a1f6b9d` showed | Change | Afterwards |
|---|---|---|
| A partition of 8 s counted as a slow network, so the node led no shard for over 2 minutes. Once, one node led all 12. | A node that had no link for 1 s discards a verdict from the 2 s before. | Each node led 4 shards in 108 of 120 samples, against 35. |
| After a storm, the next garbage collection came up to 40 s later, and a pool drops a buffer only after two. One node reported 175 to 184 MB for 30 s after a storm, and its heap reached 571 MB while it led nothing. Pooled buffers were 60 MB of that. Admission reads the same value. | A coordinator starts a cycle that is overdue. | 43 to 64 MB about 20 s after most storms. The node with the fewest cycles had 394 since its restart, against 91. |
| Each replica kept the lists of its largest command: 3.4 to 4.6 MB for each node. | They are dropped. | Not measured alone, apart from a unit test. |

The cost of the last two, in coordinator µs per trace at 4,300 traces/s on 2 cores, in three alternating runs: 189, 190 and 170 before;
191, 177 and 183 with the overdue cycle; 195, 186 and 192 with both. The last is 2 to 5% more in each round, within the spread of the first.
Higher rates were not measured. Over the soak, the coordinators' CPU time rose by 9%, the agents' by 7% and the generator's by 11%.

**Why the last run failed.** The simulator sends no read to a coordinator whose last call failed, until all the others have failed too. So
the checker's 4 million reads stay on one or two nodes for minutes, and the timing of the faults decides which. The leak check assumes
the same load on a node in both thirds. These are the gigabytes that each coordinator allocated to read traces:

| Run | Coordinator 0 | 1 | 2 |
|---|---|---|---|
| `a1f6b9d`, passed | 10.0, 8.8 | 5.7, 7.0 | 0.1, 0.1 |
| With the changes, failed | 10.5, 4.4 | 3.1, 2.9 | 2.4, 9.0 |

The node that failed took over the reads at about 1,000 s, and the node that lost them shrank. The runs at `ca6f36d` and `c64fd4d` have
no profiles, so for them this cause and the moved leaders are only inferred.

af894b5 reads from a coordinator again once it answers, and changes no tolerance. An independent review accepted it, and noted that it dilutes a leak per read by up to the coordinator count.
**Seed 81 then passed at `5892bb7`,** with 3,998,485 requests, no violation and no pin left. The live heaps were 46, 48; 49, 52; and 49, 49 MB, and the peak RSS was 583 MB.

Seed 91 passed at `3f6e44f`, on a machine with other load: 3,995,231 requests, no violation, no pin left and a peak RSS of 563 MB.
