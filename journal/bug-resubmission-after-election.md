# A13: a resubmission across an election or a takeover counts as new

This continues bug-resubmission-changes-status.md. The model that wrote that fix listed both cases.

- **Symptom:** A `complete` trace listed a host that failed after the trigger.
- **Cause:** A new leader's shard time may lack the outage, so it dated every first attempt at the start of its term. A takeover relayed a trigger without its age.
- **Fix:** The first attempt follows the correction of the clock, and is compared with a period of an earlier term once a host has made that correction. A relayed trigger has its age.
- **Test:** `TestResubmissionAfterAnElectionIsVerifiedUpToItsFirstAttempt`, `TestRelayedTriggerHasTheAgeOfItsInterruptedAttempt`.
- **Cost:** The optional field `age_ns` in a takeover's call. Speed was not measured.
- **Remains:** A resubmission counts as new if the leader loads its trace before any host has answered, because it then cannot be told from a second trigger during the outage.
  That order is the usual one if the trigger has waited for the leader: on the real programs it occurred in one of two traced runs, and three of four runs still showed the bug. A host that first answers during
  the round also ends the exemption from later losses. Deciding at the end of the round would need to rule out the return of an expired host meanwhile, and was not built.
  These also count as new: a rule trigger that outlives its agent and a client's own retry over HTTP, which have no age.
