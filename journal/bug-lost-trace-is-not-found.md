# A20: after lost segments an accepted trace is 404, and a search by status misses it

**Found by.** The project's own journal and manual listed it as a limit.

**Symptom.** A trace whose first revision was lost was absent. A search for `incomplete` missed traces that had been `complete`.

**Cause.** A reader took a page without its predecessor for an expired one. The index rows keep the status from before the loss.

**Fix.** A reader keeps the pages that follow a lost segment. A trace that a lost segment lists, and that has no page left, reads as `incomplete` with `storage_lost`.
While a shard has a loss, a search for `incomplete` or for a confirmed loss tests the traces instead of the rows.

**Test.** `TestRestoreAfterLossOfFirstRevision`, which fails without the fix, and `TestAcceptedLossLeavesNoSilentlyPartialTrace`.

**Cost.** Those searches read every trace that the other filters select, until the loss expires. Not measured. A loss lists 32-bit fingerprints, so it also marks up to 4 in a million other IDs.

**What remains.** A trace with no page left has no search terms, so no search lists it. It is still 404 if the IDs of the lost range are unknown, or in a `rebuilt`
shard whose survivor never had it: no record of it is left.
