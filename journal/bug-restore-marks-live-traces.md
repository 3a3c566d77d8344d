# A5: a restore into the running cluster marks whole traces `storage_lost`

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** At 250 triggers/s, 2 to 21 whole traces ended `incomplete`.

**Cause.** The restore finished traces that the leader was still collecting, and its lookup and commit were not atomic with the leader's.

**Fix.** An import registers its IDs and then skips the pending traces. The leader's lookup waits for a registered import. The command sends a skipped trace
again if the backup adds to it. A reader ignores the marker of an unfinished trace if the real revision exists.

**Test.** `TestRestoreDoesNotChangeTraceThatIsBeingCollected`, which fails without the fix.

**Cost.** A restore fails if it must add to a trace that stays pending for 2 minutes.
