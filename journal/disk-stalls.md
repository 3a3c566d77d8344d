# A leader whose disk stalls

## Problem

At `f4a6daf`, one stall of 1.5 s on each of three coordinators cut the goodput of a storm of 21,000/s to between 2,200 and 5,900. Three things
followed from each other. A leader gave up its shards after 1 s without a write, and took them back 7 s later. Each new leader repeated every pending
trace, so releases came late. A retiring agent then reached its timeout of 25 s, exited without leaving, and counted as a dead host.

## Options

| Option | Verdict |
|---|---|
| Never transfer for a stall | Rejected. The write queue of a stuck disk grows without bound, and reads through that node wait. |
| **Transfer after 3 s** | Built. A node still takes no leadership for 5 s after a stall of 1 s. An agent's trigger lasts 7.5 s, so it outlasts the wait and the transfer. |
| **A drain continues while it delivers** | Built. An agent with no input exits only after 45 s in which nothing was released. With running services it still exits after 25 s. |
| **The leader applies an entry once it is committed** | Built after the first two had missed the target. |

We expected the first two to suffice. But Raft with asynchronous storage hands out a committed entry only once the local log has it, so no trigger entered the
feed during the stall, although both followers had it on disk. Segments already needed only any majority.

The leader now queues its own committed entries. Three things keep that safe:

- A configuration change still waits, because Raft must apply it too.
- A checkpoint waits until Raft has handed out its index. Otherwise it would remove entries that Raft still reads.
- Files that the state machine wrote may be ahead of the log after a crash. They could already be ahead of the stored commit index, and the replica catches up from a
  majority in both cases. Only a forced recovery from that one replica, after the loss of both others, starts from the older log.

## Results

`scenarios/disk-stalls.yaml` with `drain_s=20`, three alternating runs on an idle 32-core EPYC, before the status moved to read time. No run had a violation.

| | Refused of 829,229 | Complete | Pin p99, ms | Answer p99, ms |
|---|---|---|---|---|
| Transfer after 3 s, and the longer drain | 11,451; 11,901; 11,596 | 98.6% | 1,200; 1,176; 1,200 | 2,276 to 2,369 |
| And entries applied at their commit | 0 | 100% | 242; 247; 242 | 1,300 to 1,326 |

A long stall of the leader, one run each with 40 hosts on 5 shared cores:

| | Stall | Triggers/s | Refused | Pin p99 in its first 5 s |
|---|---|---|---|---|
| Transfer after 3 s | 60 s | 8,000 | 4,301 | 3,464 ms |
| And entries applied at their commit | 15 s | 8,000 | 0 | 442 ms |
| The same, with the status at read time | 60 s | 11,000 | 0 | 252 ms |
