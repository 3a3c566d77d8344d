# X17: a deletion that is repeated after `rebuilt` finds nothing

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** `delete --attribute` deleted 0 traces, and all three nodes served the trace.

**Cause.** The returning nodes kept index tables from which the purge had removed the trace.

**Fix.** Each coordinator repeats its own deletion log when it starts and every 10 minutes. A node that has purged a trace has normally logged its deletion.

**Test.** `TestForcedRecoveryRepeatsDeletionsThatAnyCoordinatorKnows/down_in_recovery=true`.

**Cost.** One index lookup per logged ID and coordinator every 10 minutes. Not measured.

**What remains.** The tables are not rebuilt. A deletion by an earlier release, or one that no surviving node logged, must be repeated by ID.
