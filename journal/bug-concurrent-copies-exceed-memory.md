# H39: many large traces that are triggered again at once exceed `--memory-limit`

- **Found by:** A model that tested the store's fixes and wrote none of the code.
- **Symptom:** With 24 traces of 7 MB in 12 shards and a limit of 128 MB, four runs peaked at 123 to 187 MB, and 10 to 20 of 60 other triggers got 429. One run of f6c4e16 peaked at 223 MB.
- **Cause:** The limit on copies applied to one segment, and a node writes the segments of several shards at once.
- **Fix:** A segment whose copies exceed a 32nd of that limit holds the node's one permit from their read until it is written. It first waits until its predecessors have their locations, so it blocks none that it depends on.
  Smaller copies need no permit, so a shard that has stalled with it delays no ordinary trace of another.
- **Test:** `TestOneSegmentOfANodeAtATimeHasLargeCopies`. With 36 traces of 7 MB and 128 MB, one run peaked at 155 MB without the fix, and two at 104 MB with it.
- **Cost:** A shard's commits wait up to 5 s for the permit. After that, the trace's first pack is retained instead.
