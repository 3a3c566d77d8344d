# X14: a forced recovery makes deleted traces readable

**Found by.** The project's own journal and manual listed it as a limit.

**Symptom.** A shard that was rebuilt from a replica that had missed a deletion served the trace again.

**Cause.** Only the shard's own log recorded the deletion.

**Fix.** Every coordinator that answers appends each deletion to a local log. A forced recovery repeats the deletions of all logs, except for a trace that was stored
again after its 24 hours.

**Test.** `TestForcedRecoveryRepeatsDeletionsThatAnyCoordinatorKnows`, which fails without the fix, and `TestRepeatedDeletionKeepsTraceThatWasStoredAgain`.

**Cost.** Each request syncs a file on every coordinator, and waits up to 1 s for a silent one. Trace IDs stay in the new directory `deletions`.

A replica that has applied a deletion counts too, even if its coordinator did not log it (bug-repeated-deletion-finds-nothing.md).

**With `--store s3`,** the bucket survives too, so each deletion is also stored there, and a forced recovery reads it. That costs an upload and a listing for each request, and a 503 after up to 10 s in an outage of the bucket
(bug-import-returns-deleted-trace.md). `TestForcedRecoveryRepeatsADeletionThatOnlyTheBucketKnows` fails without it.

**Why the rest has no fix.** Without a bucket, take three coordinators, of which C is down. In one execution A and B commit a deletion, and in another nobody asks for one. Then A and B lose their disks.
C received no message in either, so every recovery gives the same result for both. It must keep the trace in the second, and therefore keeps it in the first.

| Way out | Why not |
|---|---|
| Refuse a deletion while a coordinator is down | One failed node would stop every erasure request. The purge already names that node, so the operator knows that a copy remains. |
| Send deletions to the agents | An agent has no durable disk, and would give every host the power to delete traces. |
| Hide every trace after a recovery | It loses what the recovery is for. |

**Open.** No fix of the rest exists, by the argument above. test/knownissues has an expected failure.
