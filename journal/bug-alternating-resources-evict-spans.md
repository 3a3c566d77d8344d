# D26: spans younger than `history_s` were evicted

- **Found by:** It was a known limit. A model that tested the agent reproduced it.
- **Symptom:** With 200 alternating resources of 3 KB, a span of 0.9 s was evicted at `history_s=5.9`.
- **Cause:** A source was appended again after 1/96 of the pool. Sources that together exceeded that were appended for every span, and evicted one another.
- **Fix:** Renewal depends on the fragments since the source, and the summary log retains the longest distance to a source in use. If a source of the recent log is still evicted, `history_s` falls accordingly.
- **Test:** `TestRingHoldsEverySpanOfItsHistoryWhileLargeResourcesAlternate`.
- **Cost:** One store for each span and one comparison for each fragment, not measured. 8 bytes of the ring header that were padding.

A restart still forgets that lowering of `history_s`.

**Large spans and traces.** Input is let in while three pages are free, but one span could compact megabytes: it was large, it displaced a large one, or the oldest
traces had many later records. That evicted spans while their trigger waited unread. The ring now demands more free pages for a large span that is announced or next to be
compacted, and leaves the later records of a trace in the recent log if they do not fit (`TestLargeInputEvictsNothingWhileATriggerWaits`). The demand assumes no compression,
so a compressible large span shortens the history by up to its size. It costs one comparison for each record at ingest and at compaction, not measured.

**Combined input,** found by reading, by the model that made that fix. Three more cases evicted past a waiting trigger:

| Case | Fix |
|---|---|
| Any large span cleared the demand of another that still waited. | Each input repeats its demand just before it checks for free pages. A large OTLP batch excludes the library from that check to its last span. |
| One chunk of the library had many scopes, and each stored the resource again. | A chunk ends once its changes of the scope could store 64 KiB of resources. |
| Compaction renewed large or many sources. | Without spare pages a span keeps its old source, and the summary log retains that distance. |

`TestCombinedInputEvictsNothingWhileATriggerWaits` and `TestRenewalOfLargeSourcesEvictsNothingUnlessTheRingIsFull` show them. The cost is one comparison for each span of the library,
not measured. A first version kept pages free for all sources in use. That took a small buffer below the history that
`TestRingHoldsEverySpanOfItsHistoryWhileLargeResourcesAlternate` requires.

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. The first fix protected a reused source only from compaction on, so a span of a few milliseconds could lose it. The distance is now recorded at each reuse (`TestReusedSourceOutlastsItsNewestSpan`).
