# A13: a resubmission across an election or a takeover counts as new

This continues bug-resubmission-changes-status.md. The model that wrote that fix listed both cases.

- **Symptom:** A `complete` trace listed a host that failed after the trigger.
- **Cause:** A new leader's shard time may lack the outage, so it dated every first attempt at the start of its term. A takeover relayed a trigger without its age.
- **Fix:** The first attempt follows the correction of the clock, and is compared with a period of an earlier term once a host has made that correction. A relayed trigger has its age.
- **Test:** `TestResubmissionAfterAnElectionIsVerifiedUpToItsFirstAttempt`, `TestRelayedTriggerHasTheAgeOfItsInterruptedAttempt`.
- **Cost:** The optional field `age_ns` in a takeover's call. Speed was not measured.

## Third fix: the order at the start of a term

| Case | Fix | Test |
|---|---|---|
| The leader loaded the trace before any host had corrected the clock, which is the usual order | It loads the trace again after the correction, or after 2 s. To the rest of the engine that is a slow load. | "hosts answer later" in the first test above, `TestResubmissionCountsAsNewIfNoHostCorrectsTheClock` |
| A host's first answer in the term ended the exemption from later losses | Only the return of an expired host ends it. | `TestFirstAnswersOfATermDoNotChangeTheStatusOfAResubmission`, `TestResubmissionDoesNotHideTheLossOfAnExpiredHost` |
| The resubmission arrived during the commit of the status, and the next round lacked its age | That round inherits it. | `TestResubmissionDuringTheCommitOfTheStatusDoesNotChangeIt` |
| A further attempt joined the round and extended its period | It is compared with the stored period, like the first. | `TestResubmissionKeepsTheStatusThroughFurtherAttemptsAndAnElection` |
| The leader failed during the round, which a silent host makes 10 s long. On the real programs that was the leadership transfer after a restart. | The coverage record lists the trace with the index of its latest trigger, so that it cannot apply to a later one. | The same |

With up to three random resubmissions of each trigger in 20,000 simulated schedules, 213 revisions made a whole `complete` trace `incomplete`, down from 1,322. None was partial.

- **Rejected:** Finishing such a round at once. The trigger could then be accepted before a late span of a reconnecting host is stored.
- **Cost:** The optional field `repetitions` in the record. A second load for each such trace, and up to 2 s if no host answers. Not measured.

## Fourth fix: the age in the log

- **Symptom:** A resubmission counted as new if its leader failed before that record, which takes up to a second.
- **Fix:** The command has the age, as a copy of the submission that earlier releases merge with the original, so no format has a new version. A new leader uses it if the resubmission is the trace's only
  submission, the stored revision is `complete`, and no absence was checked since. That check skips a pending trace, and without the last condition `TestResubmissionDoesNotHideTheLossOfAnExpiredHost` fails.
- **Test:** `TestResubmissionKeepsItsAgeIfItsLeaderFailsAtOnce`, `TestOnlyASingleResubmissionHasAnAge`. It was not run on the real programs. In 20,000 simulated schedules with up to two resubmissions of each
  trigger, half of them followed by an election within 0.6 s, 463 revisions made a whole `complete` trace `incomplete`, down from 887. None was partial.
- **Cost:** A second submission in the log for each resubmitted trigger, the field `absences_checked_at`, and two comparisons for each trigger on each replica. Not measured.
- **Remains:** The age is lost with any further submission, which includes the next leader's renewal, and with a snapshot. So a resubmission counts as new if a second leader fails during its round, or if the first fails within a second
  of two attempts. Keeping the age through renewals was not built: the log does not tell a renewal from the reopening for a returned host, which must end the exemption. A rule trigger that outlives its agent and a client's own retry
  over HTTP have no age. So test/promises still accepts a changed status after a resubmission.

**Open.** test/knownissues has an expected failure.
