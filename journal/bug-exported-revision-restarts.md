# A29: after an expiry, the highest exported revision is stale

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** Revision 6 said `complete`, and the current status was `incomplete` at revision 2.

**Cause.** `retrace.revision` counts the stored revisions, and an expired trace leaves no record.

**Fix.** Partial. The export adds `retrace.finished_at`, which orders revisions across an expiry.

**Test.** `TestAnnotationOrdersRevisionsAcrossAnExpiry`.

**Cost.** About 55 bytes per exported resource.

**What remains.** `retrace.revision` still restarts. Continuing it needs a record of every expired trace. A number derived from the time would no longer equal `revision` in the API. Neither was built.
