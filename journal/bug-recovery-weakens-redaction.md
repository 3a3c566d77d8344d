# X4: a forced recovery weakens the redaction

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** After a recovery from an older copy, `settings get` followed by `settings set` turned redaction off with no warning, and a new
agent got the older redaction.

**Cause.** The only surviving copy of the lost redaction was on the agents, and no coordinator knew it.

**Fix.** An agent's hello has its redaction. Until an operator sets the redaction again, each coordinator adds that of its agents to the
recovered settings, so `get` shows it, a weaker update gets 409, and new agents get it. A new agent's settings are confirmed no earlier than
3 s after the recovery. A redaction that only disconnected agents hold cannot be known until one of them connects.

**Test.** `TestForcedRecoveryFromOlderCopyKeepsTheRedactionOfAgents`, which used to expect that the weaker update succeeds.

**Cost.** One optional field in the Hello message. Not measured.
