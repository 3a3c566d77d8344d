# X47: with a full log disk, reads and deletions succeed with no audit line

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** With `/dev/full` as standard error, a read and a deletion succeeded, and nothing recorded them.

**Cause.** `writeLine` discarded the error of the write.

**Fix.** A request whose first audit line cannot be written gets 503: an admin call before it runs, a read in place of its response.
An admin call whose `audit start` was written keeps its true result, so the one during which the disk fills may lack its object and status.

**Test.** `TestRequestWithoutAuditLineIsRefused`.

**Cost.** Availability: a node whose log fails serves no reads or admin calls, as one whose log blocks already did. Triggers, collection,
export, status and metrics continue.
