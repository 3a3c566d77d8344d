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

- **Cost:** A second load for each such trace, and up to 2 s if no host answers. Not measured.
- **Remains:** A resubmission counts as new if its leader fails before the round has ended, because the log does not have its age. That needs new versions of the shard's commands
  and snapshots, and was not built. A rule trigger that outlives its agent and a client's own retry over HTTP have no age either. So test/promises still accepts a changed status after a resubmission.
