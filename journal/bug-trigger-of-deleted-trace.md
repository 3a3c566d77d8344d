# A4: a trigger for a deleted ID gets 202 and is dropped

**Found by.** The project's own journal and manual listed it as a limit.

**Symptom.** 202, and then 404 on every read.

**Cause.** Admission did not check the tombstones.

**Fix.** The leader refuses the trigger with 400, or `ErrInvalidTrigger`.

**Test.** `TestDeletedTracesLeaveReadsExportAndDisksUnderLoad`, which fails without the fix.

**Cost.** One mutex and one binary search per trigger. Not measured. A rule retries such a trigger until it expires.

**Rejected.** Released agents and libraries would report a new outcome as unknown, and so ask for a retry.
