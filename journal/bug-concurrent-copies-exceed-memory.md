# H39: many large traces that are triggered again at once exceed `--memory-limit`

- **Found by:** A model that tested the store's fixes and wrote none of the code.
- **Symptom:** With 24 traces of 7 MB in 12 shards and a limit of 128 MB, four runs peaked at 123 to 187 MB, and 10 to 20 of 60 other triggers got 429. One run of f6c4e16 peaked at 223 MB.
- **Cause, by reading:** The limit on copies applies to one segment, and a node writes the segments of several shards at once.
- **Fix:** None was attempted. The tester proposed one budget for each node, charged to the memory budget.
- **Test:** An expected failure in test/knownissues.
