# D14: a restored or re-triggered trace is exported in part or never

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** Only the late span of a restored trace arrived. A refused trace left the list while it was stored.

**Cause.** The export took every earlier finished revision as delivered, also one in the same segment or a copy in the same page.

**Fix.** The store counts the delivered revisions by the positions of their pages. Copies count only if their originals are still in the log, below the committed
export position, intact and not refused. Otherwise the trace is sent whole, which also renews a refusal.

**Test.** `TestExportCountsOnlyDeliveredRevisions`, which fails without the fix.

**Cost.** A merged trace, or one that is triggered again during a backlog, may repeat spans at the destination.

**Rejected.** Sending every page with copies whole would repeat all spans after each later trigger.
