# X14: a forced recovery makes deleted traces readable

**Found by.** The project's own journal and manual listed it as a limit.

**Symptom.** A shard that was rebuilt from a replica that had missed a deletion served the trace again.

**Cause.** Only the shard's own log recorded the deletion.

**Fix.** Every coordinator that answers appends each deletion to a local log. A forced recovery repeats the deletions of all logs, except for a trace that was stored
again after its 24 hours.

**Test.** `TestForcedRecoveryRepeatsDeletionsThatAnyCoordinatorKnows`, which fails without the fix, and `TestRepeatedDeletionKeepsTraceThatWasStoredAgain`.

**Cost.** Each request syncs a file on every coordinator, and waits up to 1 s for a silent one. Trace IDs stay in the new directory `deletions`.

**What remains.** If every coordinator that ran during the deletion has lost its disk, the survivors' state equals that of a cluster in which it never happened.
No recovery can tell the two apart. With three coordinators, that is the case in which two disks are lost and the third node was down.
