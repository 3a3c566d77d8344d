# D4: a backup after a repair restores empty traces

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** Ten repaired traces were restored as `complete` with no span.

**Cause.** A restore compared only the last revision of a page with the stored ones, and skipped the page whose earlier revisions held the spans.

**Fix.** A restore sends each trace whole, and `history.Merge` keeps the best copy of each revision. Package `revision/history` is now the one place
that combines revisions, for reads, searches, exports and restores.

**Test.** `TestBackupOfRepairedTraceRestoresItsSpans`. `TestRandomHistoriesKeepEverySpanLossAndTerm` writes, loses, backs up and restores one trace in two
clusters, and compares reads, searches and exports with sets of span names. Both fail without the fix.

**Cost.** A restore reads the backup twice. Not measured.

**Failed attempts.** With 1,600 seeds the property test found three faults in the first merge. It took a revision of another branch for the absent
predecessor of a later one. It ended the loss of a trace with no remaining page. A repeated restore added the marker of an unfinished trace again.
