# X4: a forced recovery weakens the redaction

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** After a recovery from an older copy, `settings get` followed by `settings set` turned redaction off with no warning, and a new
agent got the older redaction.

**Cause.** The only surviving copy of the lost redaction was on the agents, and no coordinator knew it.

**Fix.** An agent's hello has its redaction. Until an operator sets the redaction again, each coordinator adds that of its agents to the
recovered settings, so `get` shows it, and a weaker update gets 409. A new agent gets no confirmed settings until that operator's update.

**Failed attempt.** The first fix confirmed a new agent 3 s after the recovery. If the only agents with the lost redaction were down, the new one stored card numbers.
No set of agents proves that nothing was lost, because those that are left may have been cut off together with the surviving coordinator.

**Test.** `TestForcedRecoveryFromOlderCopyKeepsTheRedactionOfAgents`, which used to expect that the weaker update succeeds, and `TestNewAgentWaitsForTheRedactionThatOnlyLostDisksHad`.

**Cost.** One optional field in the Hello message. After the metadata group is rebuilt, a new agent collects nothing until `settings set`, also in a cluster that never had a redaction. Not measured.
