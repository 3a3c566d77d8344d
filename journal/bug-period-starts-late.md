# W10, W12, W24, W35: the period starts too late

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace omitted a host whose loss preceded the apparent start of the request.
- **Cause:** An edge entry, a span's clock or the root alone set the start. Without a root it was 10 minutes before the trigger. Older overwrites were ignored.
- **Fix:** The oldest record of any host sets the start, and timestamps only widen it. Without a true root it is 10 minutes earlier. Every overwrite counts.
- **Test:** `TestOverwriteThatPrecedesTheRootIsListed`, `TestTraceWithNoRootListsALossBeforeTheLateWindow`, `TestSpanThatPrecedesTheRootWidensThePeriod`, `TestEntryOfAnEdgeServiceDoesNotBoundTheStart`, `TestRecordWithAnyTimestampIsDatedFromTheStartOfAStall`.
- **Cost:** Counted traces start 0.9 s earlier. Any fault or departure in the last 10 minutes makes a trace with an edge entry `incomplete`.
- **Remains:** A loss over 10 minutes before the oldest dated record. An unlimited period would list every host whose history has wrapped.
  Listing only real losses without a limit is no better: after one rolling restart every host has one, so each trace with no root would name the whole fleet.
  Such a trace is `incomplete` either way, and a breadcrumb or a reported overwrite names its host however old the loss is.

**Open.** The old loss (W24) has no fix, and none was built. test/knownissues has an expected failure.
