# A16: A dry-run rule changed what another `repeated_calls` rule triggered

- **Found by:** a model that tested the agent and wrote none of the code.
- **Symptom:** With a second rule loaded, `error: true, repeated_calls: 3` matched two good calls and one failed call.
- **Cause:** All rules shared one count for each call, whatever their other conditions.
- **Fix:** Each rule has its own counts. They still share the capacity of one table.
- **Test:** `TestRepeatedCallsOfARuleDoNotDependOnOtherRules`.
- **Cost:** One table entry and one lookup for each rule that a call passes. Speed not measured.
- **Failed attempts:** None.
