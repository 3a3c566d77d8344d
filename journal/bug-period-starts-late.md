# W10, W12, W24, W35: the period starts too late

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace omitted a host whose loss preceded the apparent start of the request.
- **Cause:** An edge entry, a span's clock or the root alone set the start. Without a root it was 10 minutes before the trigger. Older overwrites were ignored.
- **Fix:** The oldest record of any host sets the start, and timestamps only widen it. Without a true root it is 10 minutes earlier. Every overwrite counts.
- **Test:** `TestOverwriteThatPrecedesTheRootIsListed`, `TestTraceWithNoRootListsALossBeforeTheLateWindow`, `TestSpanThatPrecedesTheRootWidensThePeriod`, `TestEntryOfAnEdgeServiceDoesNotBoundTheStart`, `TestRecordWithAnyTimestampIsDatedFromTheStartOfAStall`.
- **Cost:** Counted traces start 0.9 s earlier. Any fault or departure in the last 10 minutes makes a trace with an edge entry `incomplete`.
- **Remains (W24):** A loss over 10 minutes before the oldest dated record. Such a trace is `incomplete` with `parent_not_found`, and a breadcrumb or a reported
  overwrite names its host however old the loss is.

## Failed attempt: no start for a trace with no root

A trace with a gap and no known start got an unlimited period. That lists the host on the real programs, and passes the tests of `traversal`. It was undone because it lists almost the whole fleet.
In a simulated fleet of 100 hosts, a one-second request lacked its root, an hour after an event on 98 unrelated hosts:

| Event | Entries of `missing` | With the attempt |
|---|---|---|
| Their history wraps | 1 | 99 |
| They restart without their buffers | 1 | 99 |
| They are drained | 1 | 99 |

Every request of an undeclared edge service has no root, and every busy host's history wraps. No narrower rule is sound: a span does not say when or where its parent ran, so
each of those hosts is in the same state whether it held that parent or not. Any bound only moves the limit.

**Open.** `TestTraceWithNoRootListsALossOfAnyAge` is an expected failure in test/knownissues.
