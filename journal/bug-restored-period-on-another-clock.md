# W57: a restored trace forgets its unreachable host

A model that tested the operator's tools and wrote none of the code found it.

- **Symptom:** A restored trace that listed an unreachable host became `complete` without that host's span at its next trigger.
- **Cause:** Its period was in the shard time of the old cluster. The host covered that false period, so its empty answer cleared the entry.
- **Fix:** If a revision that is not `complete` has a period that contradicts its wall times by over 5 s, the period is rebuilt from the wall times of its first trigger and of the revision.
- **Test:** `TestUnreachableHostOfARestoredTraceMustCoverTheTruePeriod`.
- **Cost:** Such a period starts earlier, by up to its length. Not measured.

## Second fix: the start of a term

A leader skipped the check until a host had corrected its clock. It now checks an `incomplete` revision at once, and ends its period at the current time.
`TestRestoredTraceKeepsItsHostAtTheStartOfATerm` fails without that. The cost: after an outage of over 5 s, an `incomplete` trace that is loaded before any host has answered
gets a period that is longer by that outage.

## Third fix: a `collecting` revision

A restored `collecting` revision still waited for the correction, because every pending trace looks restored after an outage. A shard finishes each trace that it starts, so only
the revision of a resumed trace that follows its pending trigger is now exempt. `TestRestoredUnfinishedTraceKeepsItsHostAtTheStartOfATerm` fails without that, and
`TestOutageDoesNotWidenThePeriodOfAPendingTrace` guards the exemption. No cost is known.
