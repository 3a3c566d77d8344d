# A253: a late span creates an expired trace again, with no trigger

- **Found by:** A model that tested the core and wrote none of the code.
- **Symptom:** With `--retention 10s` and spans that were 12 s late, some traces had only the late span and listed no trigger.
- **Cause:** The expiry committed between the reopener's check and the load that follows its nameless trigger. The traversal then stored a first revision.
- **Fix:** A trace with no revision and no named trigger ends with a completion and no revision, and a read answers 404 meanwhile. The reopener releases the pins at their next reminder.
- **Test:** `TestLateSpanDoesNotCreateAnExpiredTraceAgain`, `TestTriggerDuringTheReopeningOfAnExpiredTraceIsStored`, `TestExpiredTraceWithOnlyANamelessTriggerIsNotFound`.
- **Cost:** One Raft command for each such trace.
