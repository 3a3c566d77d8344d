# D5: a stored trace with two revisions numbered 1 shows only the later history

**Found by.** A model that tested storage and wrote none of the code.

**Symptom.** A confirmed loss became `complete`, and searches by the first request's terms missed the trace.

**Cause.** The leader started again at revision 1, and readers used only the last revision. The leader now loads the history first, but released versions have stored such traces.

**Fix.** `history.Summarize` combines the last revisions of all branches on every read. A search by terms also considers earlier rows. The next revision stores the result.

**Test.** `TestReadCombinesHistoriesThatStartAtRevision1`, which fails without the fix.

**Cost.** A search by terms also reads a match whose last page is in a later pack. Not measured.

**What remains.** The index rows of such an old trace are not rewritten. Until its next revision, a search misses it if no single row satisfies the whole query,
and its first spans expire with their own pack.
