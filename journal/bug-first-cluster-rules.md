# D34: A new agent skipped cluster rules for spans before its first settings

- **Found by:** a model that tested the core and wrote none of the code.
- **Symptom:** An error span that a new host exported during a coordinator outage was never triggered, and nothing was counted.
- **Cause:** Rules ran only at ingest.
- **Fix:** An agent without saved settings applies its first cluster rules to the ring. A separate evaluator uses the arrival times, so that
  `max_per_second` does not treat the backlog as one burst. The settings are saved afterwards, so a restart repeats an interrupted replay. Spans that
  are overwritten before then cannot be judged.
- **Test:** `TestFirstClusterRulesApplyToBufferedSpans`.
- **Cost:** One scan of the ring and a temporary second copy of the rule tables. A trace with matching spans before and after the settings may be
  triggered twice. Not measured.
- **Failed attempts:** The first replay had its own call counts, so two calls before the settings and one after them did not match `repeated_calls: 3`.
  A model that tested the fix and wrote none of the code found that. The two evaluators now share the counts, and each rule recognizes the spans that it has
  counted (`TestRepeatedCallsCountsCallsBeforeAndAfterTheFirstSettings`).
  Another such model found that stale rules from unconfirmed settings ended the replay. It now runs for each changed rule until the settings are confirmed
  (`TestConfirmedRulesApplyToSpansThatMetOnlyStaleRules`).
