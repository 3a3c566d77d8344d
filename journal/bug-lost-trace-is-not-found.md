# A20: after lost segments an accepted trace is 404, and a search by status misses it

**Found by.** The project's own journal and manual listed it as a limit.

**Symptom.** A trace whose first revision was lost was absent. A search for `incomplete` missed traces that had been `complete`.

**Cause.** A reader took a page without its predecessor for an expired one. The index rows keep the status from before the loss.

**Fix.** A reader keeps the pages that follow a lost segment. A trace that a lost segment lists, and that has no page left, reads as `incomplete` with `storage_lost`.
While a shard has a loss, a search for `incomplete` or for a confirmed loss tests the traces instead of the rows.

**Test.** `TestRestoreAfterLossOfFirstRevision`, which fails without the fix, and `TestAcceptedLossLeavesNoSilentlyPartialTrace`.

**Cost.** Those searches read every trace that the other filters select, until the loss expires. Not measured. A loss lists 32-bit fingerprints, so it also marks up to 4 in a million other IDs.

**Further copies.** Only the leader's index supplied the IDs of a lost range, and only up to 16,384. The leader now asks every replica, and a reader also accepts its own index as proof.
A search lists a trace that has no page left from its index row. The tests in lost_trace_test.go fail without that.

**Failed attempt.** A purge took a listed loss for one that its own index locates, and so left a deleted trace's bytes in it. `TestS3Damage` caught that now and then, and
`TestPurgeRemovesALostSegmentThatTheLeaderHasNotIndexed` always does. The purge now removes such a range whole.

**What remains.** The trace is still 404 if every index of the lost range is gone, or in a `rebuilt` shard whose survivor never had it. The surviving disks are then byte for byte those of a cluster that
never accepted the trigger, and 404 is the only correct answer there. Answering `storage_lost` for every unknown ID would be wrong for nearly all of them. Agents forget a trace once it is stored and its late window ends.

Two copies can survive in part of these cases, and neither is used:

| Copy | Why not |
|---|---|
| An agent's watch of the trace | It ends with the late window, usually before an operator forces a recovery. It cannot tell a lost trace from a deleted one, so triggering it again would widen X14. |
| With `--store s3`, the segments beyond the survivor's catalog | Not built. The rebuilt shard deletes them as uncommitted. They would have to be set aside before the recovery, and merged like a backup. |

**Open.** No fix of the rest was built. test/knownissues has an expected failure.
