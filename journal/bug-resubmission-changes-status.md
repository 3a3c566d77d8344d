# A13: a resubmitted trigger makes a trace `incomplete`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A `complete` trace listed a host that failed after the trigger.
- **Cause:** The leader verified the resubmission up to its own time, like a new trigger.
- **Fix:** The Go library, the agent, the rules and a forwarding coordinator send the age of the first attempt with each attempt after one that may have been recorded. If the trace has a revision, the leader verifies only up to that time. If that time is within 250 ms of the end of a `complete` period with the same trigger name and host, the status stays.
- **Test:** `TestResubmissionIsVerifiedUpToItsFirstAttempt`, `TestResubmissionIgnoresALossThatWasReportedAfterTheStatus`, `TestResubmissionHasTheAgeOfItsFirstAttempt`, `TestOnlyAResentTriggerHasAnAge`. The rules and the forwarding coordinator have no test.
- **Cost:** Version 4 of the queue's socket, which both ends negotiate, and an optional field of TriggerRequest. 8 bytes for each waiting trigger on the leader. Speed was not measured.
- **Failed attempt:** The age alone. The restart of the origin's agent, which caused the resubmission, is a loss interval that starts an export wait earlier and so overlapped the period.
- **Remains:** The trace reads `collecting` while the resubmission is pending. After an election it is verified up to the start of the term. A trigger that a takeover relays, a rule trigger that outlives its agent, and a client's own retry over HTTP count as new.

## Regression: an unrecorded first attempt

- **Found by:** A model that tested this fix on the real programs and wrote none of the code.
- **Symptom:** A trace was `complete` without a host that died between a trigger's first attempt, which no leader had recorded, and its acceptance.
- **Cause:** Every resubmission of a known trace was verified only up to its first attempt.
- **Fix:** That holds only if the stored revision lists the trigger and its period includes the attempt. Any other resubmission is verified like a new trigger.
- **Test:** The case "unrecorded attempt before the failure" of `TestResubmissionIsVerifiedUpToItsFirstAttempt`.
- **Cost:** A resubmission that joins a trace with no status yet extends its period.

**Open.** [Later fixes](bug-resubmission-after-election.md) cover a takeover and most elections. One within a second of the resubmission remains, which is an expected failure in test/knownissues.
