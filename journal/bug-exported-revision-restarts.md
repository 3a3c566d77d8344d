# A29: after an expiry, the highest exported revision is stale

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** Revision 6 said `complete`, and the current status was `incomplete` at revision 2.

**Cause.** `retrace.revision` counts the stored revisions, and an expired trace leaves no record.

**Fix.** Partial. The export adds `retrace.finished_at`, which orders revisions across an expiry.

**Test.** `TestAnnotationOrdersRevisionsAcrossAnExpiry`.

**Cost.** About 55 bytes per exported resource.

**What remains.** `retrace.revision` still restarts.

**Why no counter can continue.** Once retention has removed a trace and its hosts have overwritten it, the cluster is in the same state as if the ID had never
been triggered. A new trace starts at 1, so this one does too. Any record that tells the two apart must be kept for ever, for every trace, which defeats retention
and deletion. The hosts' memory, which [marks an expired trace](bug-expired-trace-after-overwrite.md), lasts only as long as their buffers, and has no revision number.

**A failed attempt.** The export sent the revision's time in microseconds as `retrace.revision`. The tester's script then passed. It was not kept: the value no longer
equals `revision` in the API, so `TestEachSpanIsSentOnceWithItsCompleteness` fails, as would users' filters, and within one history the order would depend on the clocks
of successive leaders, where the counter is exact. `retrace.finished_at` already has that value.

**Open.** test/knownissues has an expected failure.
