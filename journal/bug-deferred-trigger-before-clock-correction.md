# W80: a deferred trigger keeps its time from before the correction of the shard clock

- **Found by:** The model that made the third fix of [W54](bug-trigger-before-clock-correction.md), by reading. It was shown in the simulation only.
- **Symptom:** After an outage, a trace omitted a host that had dropped input shortly before its latest trigger.
- **Cause:** That trigger preceded the correction and belonged to the trace's next round, whose time the correction did not move.
- **Fix:** `HandleClockJump` moves it too.
- **Test:** `TestClockJumpMovesTheTimeOfADeferredTrigger` fails without the fix.
- **Cost:** None.
