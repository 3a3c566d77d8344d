# D26: spans younger than `history_s` were evicted

- **Found by:** It was a known limit. A model that tested the agent reproduced it.
- **Symptom:** With 200 alternating resources of 3 KB, a span of 0.9 s was evicted at `history_s=5.9`.
- **Cause:** A source was appended again after 1/96 of the pool. Sources that together exceeded that were appended for every span, and evicted one another.
- **Fix:** Renewal depends on the fragments since the source, and the summary log retains the longest distance to a source in use. If a source of the recent log is still evicted, `history_s` falls accordingly.
- **Test:** `TestRingHoldsEverySpanOfItsHistoryWhileLargeResourcesAlternate`.
- **Cost:** One store for each span and one comparison for each fragment, not measured. 8 bytes of the ring header that were padding.

Two cases remain. A restart forgets that lowering of `history_s`. The compaction of a span that exceeds the reserve of free pages evicts without waiting for unread triggers.

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. The first fix protected a reused source only from compaction on, so a span of a few milliseconds could lose it. The distance is now recorded at each reuse (`TestReusedSourceOutlastsItsNewestSpan`).
