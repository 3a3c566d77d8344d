# H22: a live majority waits for a silent replica

**Found by** the project's own fault runs.

**Symptom.** Triggers get 503 until the replica returns, or until a forced recovery.

**Cause.** Without its peers, a replica cannot prove that its disk was not rolled back (replica-rejoin.md).

**Fix.** None. Two were built and failed.

| Attempt | Result |
|---|---|
| A replica without a mark takes its floor from any majority. | In `TestDamagedReplicaDoesNotVote/old_log_without_mark`, a leader was elected without the acknowledged commands. |
| A paired replica leaves its silent partner after a timeout. | The other two resume while the partner may hold a witness, and `TestPairedReplicaCommitsNothingWithoutPartnerThatMayBeRunning` fails. That witness would later verify a log that lacks their commits. |

**Why the wait after a power loss has no fix.** In one execution all three nodes lose power, A and B return, and C does not. In another, A loses power first, B and C acknowledge a trigger, and then lose
power. B's disk is rolled back to before A failed, and again only A and B return. Their disks are equal in both, so they act alike. If they resume in the first, they lose an acknowledged trigger in the second, after
the rollback of one disk, while C still holds it. No commit rule helps as long as B and C may continue without A, because all that they record about it is on B's lost writes or on C.
Only storage that cannot be rolled back, such as a hardware counter, or an operator can tell the two apart. `force-recovery` is that operator's statement, and loses nothing in the first execution.

**Why the wait for a partner has none.** A lease on the witness would end it: A forgets its witness after a time, and B leaves A a little later. That is safe only if A's clock runs while A is silent, and a suspended
virtual machine is both silent and stopped. It would also stop every shard whose reboot, with one node down, outlasts the lease.

**Test.** An expected failure in test/knownissues.

The expected failure shows the power loss. The wait for a partner is what `TestPairedReplicaCommitsNothingWithoutPartnerThatMayBeRunning` requires.
