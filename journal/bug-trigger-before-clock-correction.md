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

## Third fix: the order of the log

That record followed the trigger by a tick and a commit, and a leader could fail between the two. The record of a correction likewise followed the first commands with the corrected time.

- **Fix:** Each term starts with a record that has `uncorrected_since`, and the record of a correction precedes every command with the corrected time. A log is a prefix, so a later
  leader that has the trigger or the corrected time also has the record.
- **Test:** The case "election before a tick" of `TestClockJumpMovesTheEndOfAPeriodAcrossElections`, `TestRecordOfAClockJumpPrecedesEveryCommandWithTheCorrectedTime` and `TestCoverageRecordIsTheFirstCommandOfATerm`.
- **Cost:** Up to two more records per election. If a leader fails within a second of its election, the next correction also lengthens the periods of that second. Not measured.
- **Failed attempt:** The second fix tried and dropped such a record, because the changed schedules of `TestSimulationWithSharedKey` met [another bug](bug-shared-feed-key.md).
