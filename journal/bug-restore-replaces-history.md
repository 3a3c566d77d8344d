# W6: a restore gives `complete` without stored spans, or replaces a newer status

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** After a lost pack a trace was `complete` with one of two spans. A trace with a gap became `complete` and left the search.

**Cause.** A restore appended the revisions of a diverged history, whose last one then won. A trace whose first revision was lost looked absent.

**Fix.** A merge of diverged histories appends a revision with the hosts, triggers, terms and `missing` of both. A reader keeps the pages that follow a lost one. A lost
segment beyond the backup's position keeps the trace `incomplete`.

**Test.** `TestRestoreAfterLossOfFirstRevision` and `TestRandomHistoriesKeepEverySpanLossAndTerm`, which fail without the fix.

**Cost.** A merge does not read the links between spans. A `parent_not_found` whose parent came from the other history stays, unconfirmed, until the next trigger.
