# W54: a trigger that precedes the correction of the shard clock

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** After an outage of all coordinators, a trace was `complete` without a host whose agent was down during the request.
- **Cause:** The shard time lacks the outage until a host answers. A trigger before that answer ended the period on the old clock, before the request had begun.
- **Fix:** The correction also moves the end of each period that was set earlier in the term, whether the trace is active or is loaded later.
- **Test:** `TestClockJumpMovesTheEndOfAPeriod`.
- **Cost:** One pass over the active traces for each correction. Not measured.
- **Remains:** A revision from a leader that itself failed before any host had corrected its clock keeps the early end.

**Open.** No fix of that was attempted. The case uses the simulated cluster of `traversal`, where the trace becomes `complete`. test/knownissues has an expected failure.
