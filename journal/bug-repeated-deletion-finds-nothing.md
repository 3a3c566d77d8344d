# X17: a deletion that is repeated after `rebuilt` finds nothing

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** `delete --attribute` deleted 0 traces, and all three nodes served the trace.

**Cause.** The returning nodes kept index tables from which the purge had removed the trace.

**Fix.** Each coordinator repeats its own deletion log when it starts and every 10 minutes. A node that has purged a trace has normally logged its deletion.

**Test.** `TestForcedRecoveryRepeatsDeletionsThatAnyCoordinatorKnows/down_in_recovery=true`.

**Cost.** One index lookup per logged ID and coordinator every 10 minutes. Not measured.

**Deletions that no coordinator logged,** such as those of an earlier release. A replica now logs each tombstone that leaves its catalog, by expiry or because the recovered group
replaces its state, and repeats its log at once. `TestReturningReplicaRepeatsADeletionThatNoCoordinatorLogged` fails without that. The log has most IDs twice.

**What remains.** The tables are not rebuilt, because the repeated deletion makes them right again. A deletion that an earlier release made over 25 hours before the upgrade has left no ID on any disk.
If a recovery starts from a disk that is older than such a deletion, it must be repeated by ID.

No fix of that was attempted. No surviving disk records such a deletion, which is the state that the expected failure of [X14](bug-recovery-undoes-deletion.md) shows.
It was not run with an earlier release.
