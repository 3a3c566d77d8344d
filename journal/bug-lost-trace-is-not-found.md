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

**With `--store s3`,** the bucket still holds the segments that a `rebuilt` or `recreated` shard has no commit of, and the shard deleted them as uncommitted. A recovery raises the term by at least 65,536, so the
catalog shows where commits may be lost. The leader now imports the segments in such a gap like a damaged backup, and deletes each object after that import has committed. The bucket does not show which segments
were committed or that none is missing, so each of those traces is `incomplete` with an unconfirmed `storage_lost`, which a restore ends. Every trace with a logged deletion is left out, even if it was stored again (bug-import-returns-deleted-trace.md).
`TestForcedRecoveryKeepsTheTracesThatOnlyTheBucketHolds` fails without the fix. `TestSegmentsInTheBucketOutliveAForcedRecovery` covers merged and corrupt objects, a new leader, a new collection and a deletion.

That costs one listing for each gap and term, and none in a shard that was never recovered. After such a recovery, purges and the removal of expired objects wait for the import. Its traces are exported again, and their retention starts again. Not timed.
The first version merged each batch without the revision that it continued. After a restore, 324 of 454 traces on real coordinators then stayed `incomplete`. The import now adds that revision, and the same test covers it.
In a rerun with 234 traces, late spans and a killed leader, every span returned and the restore made all `complete`.
Committing the old segments in place was rejected without being built: it must precede the first write, and the pending triggers in the log would not match them.

**What remains.** The trace is still 404 if every index of the lost range is gone, or without a bucket in a `rebuilt` shard whose survivor never had it. No fix exists for that: the surviving disks are byte for byte those of a cluster that
never accepted the trigger, and 404 is the only correct answer there. Answering `storage_lost` for every unknown ID would be wrong for nearly all of them.
An agent's watch of the trace ends with the late window, usually before an operator forces a recovery. It cannot tell a lost trace from a deleted one, so triggering it again would widen X14.

The import from a bucket skips a trace that is too large to merge, and a batch that fails for `--min-retention` plus an hour. It logs both. It also ends if the leader changes after the last pack from before the recovery has expired,
because the remaining objects then look like expired ones.

**Open.** test/knownissues has an expected failure.
