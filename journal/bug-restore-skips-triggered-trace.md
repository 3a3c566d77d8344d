# D16: a restore skips a trace that the cluster knows from an empty trigger

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** The trace stayed `not_found`, and the command succeeded.

**Cause.** A stored trace with a later acceptance time superseded the backup's.

**Fix.** The histories are merged. `not_found` ends if the other history has a span.

**Test.** `TestRestoreMergesWithEmptyTrigger`, which fails without the fix.

**Cost.** None known.
