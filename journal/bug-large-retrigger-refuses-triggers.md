# A40: at the size cap, a second trigger of a large trace makes the shard refuse triggers

- **Found by:** A model that tested the fix of H28 and wrote none of the code.
- **Symptom:** With `--memory-limit=128MB`, 45 of 138 triggers got 429 after a second trigger of a trace with 12 MB of payload.
- **Cause:** A trace from a sixteenth of the limit was not copied. Its first pack was retained instead, which stops the expiry for `--min-retention`.
- **Fix:** None. The manual states the refusal.
- **Failed attempt:** One segment of a node at a time copied up to a sixth of the limit. A model that tested it triggered 18 traces of 19 MB in 12 shards at once, and the coordinators exceeded the limit.
  Holding the permit until the write ended still peaked at 168 MB, and with a garbage collection after each copy at 153 MB. It was undone, because an explicit refusal is the lesser fault. That case now peaks at 104 MB.
  With the node's permit for large copies and streamed pages in place, a sixth was tried again: 18 such traces peaked at 171 MB in one run, so it was not kept.
- **Test:** `TestRepeatedTriggerCopiesATraceUpToASixteenthOfTheMemoryLimit` checks the bound.
- **Cost:** The bound is now a sixteenth for a trace in one uncompressed frame too, which had an eighth.
- **Remains:** With no bound, a trace with 26 MB of payload peaked at 142 MB and one with 34 MB at 176 MB, so each leader in turn could be killed.

| Way out | Why not |
|---|---|
| Stream the copy into one large page | Each follower, and every later backup, repair and purge, holds a whole segment, so they would exceed the limit instead. |
| Copy in parts | A page with copies hides the stored ones, so its parts need a new page format. Plain pages that repeat the revisions would be exported again, hide the trace from a search until the last one, and leave a part of it after a crash. |
| Erase the due packs behind the retained one | They hold the later revisions of traces that start in the retained pack, which would then read as `complete` without them. |

**Open.** test/knownissues has an expected failure: 50 of 130 triggers got 429 after a second trigger of a trace of 30 MB.
