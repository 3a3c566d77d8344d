# A25: Resent batches counted as repeated calls

- **Found by:** a model that tested the core and wrote none of the code.
- **Symptom:** One call that was exported twice matched `repeated_calls: 2`.
- **Cause:** The count ignored the span ID.
- **Fix:** A second table remembers the counted spans.
- **Test:** `TestResentSpanIsNoRepeatedCall`. The calls of `TestConditions` all had one span ID, and now have distinct ones.
- **Cost:** With such a rule, a second table of at most 2 MB (450 KB with a buffer of 8 MB) and one lookup for each call. Speed not measured.
- **Failed attempts:** None.
