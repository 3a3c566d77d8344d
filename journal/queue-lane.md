# A fault of a service should cost only its own traces

## Problem

A record that did not fit in the queue waited in the service's heap, where the agent could not see whose it was. The agent therefore held back its answer to the feed for the age of
that backlog, and recorded a loss interval if the process dropped a record or died. A killed process's open visits waited 35 s, although the queue's lock showed the exit.

One service sent 20 requests/s that triggered themselves, for 20 s. A second service on the same agent had a fault every 5 s. "With a backlog" means that it first wrote 3.6 MB while the agent
was paused. One coordinator, three agents of 256 MB, a shared machine, one run each (two for the new rows with a backlog, of which the worse is shown).

| Fault of the second service | Version | Complete, of the first service | Answer, p50 and p99 | Status, p99 | Status of the killed request |
|---|---|---|---|---|---|
| None | new | 397 of 397 | 36, 52 ms | 75 ms | |
| SIGKILL | `f4a6daf` | 396 of 396 | 34, 48 ms | 74 ms | 35.0 s |
| | new | 396 of 396 | 36, 49 ms | 75 ms | 7 to 31 ms |
| SIGKILL with a backlog | `f4a6daf` | **45 of 389** | 1,377, 3,706 ms | 4,033 ms | 3.8 s |
| | new | 396 of 396 | 35, 138 ms | 162 ms | 21 to 95 ms |
| Frozen for 4 s | `f4a6daf` | 396 of 396 | 36, 48 ms | 69 ms | |
| | new | 396 of 396 | 35, 45 ms | 75 ms | |
| Frozen with a backlog | `f4a6daf` | 384 of 384, and others refused | **1,845, 4,226 ms** | 5,374 ms | |
| | new | 396 of 396 | 34, 142 ms | 175 ms | |

The abort of open visits alone gives the last column of the plain kill. The lane alone gives the row of the freeze with a backlog.

## Options

The alternatives were rejected by analysis. None was built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| What is in the lane | The start record itself, and only when its subqueue is full | The ID of every visit: one more record for the agent, one lock for all threads, and one more system call in Node.js. A start in the subqueue survives a kill as well. |
| Who knows the open visits of a process | The agent, in a table in the queue file | Slots that each client allocates and clears: four implementations, and two more writes in Node.js. A process ID in each ring record: the agent would have to search its pins at each exit. |
| A full table | Forget a visit, which then waits 35 s as before | Growing it: unbounded memory for a client that never ends its visits. |
| How the coordinator learns of an abort | A closed visit with the existing flags of dropped spans | A new flag, which would say nothing more. |
| An abort whose start is unknown | Ignored | Reporting it: a forked child can end its parent's visit through another queue, and the summary may be overwritten by the time the parent exits. |

The table was first one level of up to 384 KiB. Its cache miss took 0.2 µs per visit in the profile of a plug-in's queue, so a visit now tries 16 buckets first that stay in the cache.

## Cost

The lane and the table take 16% of a queue. The age of a backlog no longer counts as the host's input lag, because a frozen process would slow every trigger.
