# W54: a trigger that precedes the correction of the shard clock

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** After an outage of all coordinators, a trace was `complete` without a host whose agent was down during the request.
- **Cause:** The shard time lacks the outage until a host answers. A trigger before that answer ended the period on the old clock, before the request had begun.
- **Fix:** The correction also moves the end of each period that was set earlier in the term, whether the trace is active or is loaded later.
- **Test:** `TestClockJumpMovesTheEndOfAPeriod`.
- **Cost:** One pass over the active traces for each correction. Not measured.

## Second fix: a further election

Only the leader's memory had the correction, and the time from which it applied. The coverage record now has both: `uncorrected_since` from the first trigger that precedes the
correction, and the `clock_jumps` of the late window. `TestClockJumpMovesTheEndOfAPeriodAcrossElections` fails without that in all four cases. It was shown in the simulation only.
The cost is up to three more records per election, which was not measured.

- **Failed attempt:** Recording every term as uncorrected added records to elections with no trigger. That also shifted the schedule of seed 96 of `TestSimulationWithSharedKey`
  onto an older fault: of two traces with one feed key, an overwrite of one can make the other `incomplete`. Its seed 11274 shows that.
- **Remains:** The record follows the trigger by one tick and commit. A leader that fails between the two, before any host has answered, leaves the early end.

**Open.** A fix of that remainder was not attempted. Its expected failure in test/knownissues uses the simulated cluster of `traversal`, where the trace becomes `complete`.
