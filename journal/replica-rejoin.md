# A replica that returns with an empty or old disk

Raft assumes that a voter never forgets. If A and B commit an entry, B's disk is rolled back and A is down, then B and C elect a leader without that entry.

## Decisions

**The mark is a sequence number.** The first idea was (term, vote, index). A new leader may legitimately shorten a log, so that triple does not only grow.
Every change to it is a log record, so the record's number covers it with one comparison. The same comparison tells a torn write from a lost acknowledged one.
The mark includes its own inode number, so that restoring a copy of both directories does not produce a valid proof.

**A proof gives a voting floor, not permission.** A leader's fresh commit, or the logs of all peers, bound what the replica may have promised.
It then votes as if it had that term and that log, and does not campaign until it has. An intact replica so keeps its ID and log after a reboot.
Discarding every unmarked log would be simpler, but after a power loss of all nodes there is no leader to rejoin.

**The old voter is removed before its successor is added.** {A, B, dead C} to {A, B} keeps the quorum at two. Promoting first gives four voters and a quorum of three
that includes the newcomer. A move between live nodes uses the other order, because the old replica must stay until the new one has all segments.

**The leader asks; replicas do not apply to join.** One report request serves joining, both proofs, leader balancing and forced recovery.

An emptied replica with a small state was a ready voter again after 827 ms (median of 30, maximum 838), and after 1.5 s (maximum 2.2 s) at an 80 ms round trip; shared machine.
Most of that is the leader waiting out the election timeout before it treats the old ID as silent.

## What the fault schedules found

`TestRandomFaultSchedule` passed with its two default seeds. With `-seed-count 150` it found two bugs:

- After a power loss, two replicas took their floor from the third, which then lost its disk. Nobody could supply those uncommitted entries, and the group stayed leaderless.
  A leaderless replica now computes its floor again, and leaves out logs that are known to be stale (`TestPowerLossThenLossOfLongestLog`).
- A replica could not start while fsync failed, because opening the log rewrote its last record. That is now the writer's first task, with the usual retry.

After the fixes, 400 seeds passed, and so did 200 new ones after the election timing changed. An end-to-end test also showed a decommissioned host in a later trace. Another node's cache could lag, or its queued registration could undo the removal.
The command now cancels queued registrations and sends the new state to every node.

## A reboot while one of three is down

With C down, B reboots and loses its mark. A is current, but cannot verify B: B and C may have committed entries without A, and B may have been rolled back.
So every shard waited for C.

Two sequences cannot both resume by themselves. In X, C fails, B reboots, and A verifies B. In Y, C fails, A falls silent, C returns, and B continues with C.
If Y is allowed while A still runs, then a rollback of B and a second failure of C look to A exactly like X. Reboots and pod replacements are
routine, so X wins, and the design keeps as much of Y as it can.

| Option | Verdict |
|---|---|
| Demote C to a learner | Not built. Safe, but Y then always needs an operator, even if A returns with an empty disk. Each short outage would cost two membership changes. |
| Commit that C votes but does not count toward commits | Not built. Undoing that without A is unsafe, so it equals the first option. |
| B hands its mark to A at shutdown | Not built. It does not cover a crash or a power loss. |
| **Pairing** | Built. |

B accepts messages only from A while C is unreachable, and stores that promise beside its mark. A remembers the promise in memory only, as a *witness*, and its
log then gives B a floor. Before B listens to C again, it has A discard the witness. Because the witness ends with A's process, any answer from a
restarted A, or a refused connection, releases B too. Y waits only while A is silent, and `force-recovery` then loses nothing.

A refused connection is the one new assumption. A loss would take a firewall that rejects the connections to a running A in Y, then a rollback of B, and then
a second failure of C before A has heard from it.

## Deliberately broken builds

Each change was compiled with `go test -overlay` and run against `internal/raftgroup`.

| Broken build | A test that failed |
|---|---|
| An empty replica takes its old ID and votes | `TestDamagedReplicaDoesNotVote/empty`: a leader was elected without the acknowledged commands |
| A log without a mark is trusted | `TestDamagedReplicaDoesNotVote/old_log_without_mark` |
| The mark's sequence number is ignored | `TestDamagedReplicaDoesNotVote/old_log` |
| The floor has no log position | `TestPowerLossWithRollbackElectsOnlyNewestLog` |
| An fsync error is ignored | `TestFailedSyncIsNotAcknowledged` |
| A leader reads without a quorum | `TestPausedLeaderIsFenced` |
| A single voter reads before it commits in its term, as etcd raft 3.7 allows | `TestSingleVoterReadsAllCommandsAfterRestart` |
| A heartbeat is not checked against the log | The test binary panicked |
| A move does not wait for stored data | `TestReplicaMoveWaitsForData` |

## Not covered

A rollback that restores the log and the very same mark file, such as a virtual machine snapshot with memory, looks current. The leader's next heartbeat exposes it
if that leader saw the lost acknowledgements. If an election comes first, the replica votes.
