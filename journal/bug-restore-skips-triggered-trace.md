# D16: a restore skips a trace that the cluster knows from an empty trigger

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** The trace stayed `not_found`, and the command succeeded.

**Cause.** A stored trace with a later acceptance time superseded the backup's.

**Fix.** The histories are merged. `not_found` ends if the other history has a span.

**Test.** `TestRestoreMergesWithEmptyTrigger`, which fails without the fix.

**Cost.** None known.

**Failed attempt,** found by a model that tested the fix and wrote none of it. The first part of a trace over 8 MiB was merged as a trace that had lost its end, which left a false `storage_lost`. The cluster now skips
such a part, and the command sends the whole trace (`TestPartOfAnotherHistoryIsSkipped`).
