# A70: a stall of a coordinator counted as a lag of its clock

- **Found by:** The project's `TestUnreadableEarlierRevisionsRetainTheirPack`, which failed once on a busy machine with a pack that was dated 1.07 s ahead.
- **Symptom:** For up to 10 s, packs were dated late by the length of the stall. That only delayed their expiry.
- **Cause:** D29's fix compares the peers' clocks with a local time from before the requests. That this caused the one failure is inferred from the code.
- **Fix:** The threshold for a lag includes the duration of the comparison.
- **Test:** `TestStalledComparisonIsNoClockLag`. A first version paused the peers, and passed without the fix because the requests time out after 1 s.
- **Cost:** A real lag below 1 s plus that duration is ignored until the next comparison.
