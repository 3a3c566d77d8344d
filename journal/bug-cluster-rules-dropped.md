# D20: an upgrade or a takeover switches off all cluster rules

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** After an upgrade from 2ede818 with one long `matches`, or a takeover of an agent that had kept older rules, no cluster rule
triggered.

**Cause.** The newer size limit was applied to stored rules. An agent saved only the revision that it could not apply, and at its start one
failure left it with no rule.

**Fix.** Stored rules are exempt from the size limit. The rules in force are saved as `retained_rules`. An agent with no earlier rules
applies each rule that fits.

**Test.** `TestStoredRuleAboveTheSizeLimitStillApplies`, `TestRetainedClusterRulesSurviveARestart`,
`TestAgentWithoutEarlierRulesAppliesThoseThatFit`.

**A further case.** A second tester's 31 rules from 2ede818 exceeded the memory estimate together. Those that fit now apply, and an optional
field of the heartbeat makes the cluster `degraded` with `settings_not_applied` (`TestRulesThatAnAgentCannotApplyMakeTheClusterDegraded`).

**Cost.** One optional key in `cluster-settings.json`.
