# D5: a stored trace with two revisions numbered 1 shows only the later history

**Found by.** A model that tested storage and wrote none of the code.

**Symptom.** A confirmed loss became `complete`, and searches by the first request's terms missed the trace.

**Cause.** The leader started again at revision 1, and readers used only the last revision. The leader now loads the history first, but released versions have stored such traces.

**Fix.** `history.Summarize` combines the last revisions of all branches on every read. A search by terms also considers earlier rows. The next revision stores the result.

**Test.** `TestReadCombinesHistoriesThatStartAtRevision1`, which fails without the fix.

**Cost.** A search by terms also reads a match whose last page is in a later pack. Not measured.

**Migration.** That left two faults: a search missed the trace if no single row satisfied the whole query, and its first spans expired with their own pack. A leader now checks the index
of each pack that an earlier term wrote, oldest first, and replaces a split trace by one page. One that is too large to copy gets a combining revision, and its first pack is retained. The expiry waits for the check. The test is `TestNewLeaderMergesASplitHistory`, which fails without it.

**Cost of the migration.** One pass over the index after the upgrade, with pauses, and one over the last packs after each election. Not timed. A merged trace is kept for another `--retention`.

**W52.** A model that tested the migration found that the size cap can expire the retained pack alone. The later history then read `complete` with 2 of 28 spans. A reader that meets the
combining revision without the earlier history now reports `storage_lost`. The test is `TestSplitTraceIsIncompleteAfterItsFirstHistoryHasExpired`, which fails without that.
Hiding the later history was rejected, because its own trigger may still be within the retention.

**Copies.** A third trigger could copy both histories into one page before the upgrade. Once the originals had expired, the index showed an ordinary trace, and only the terms of the later history found it.
Such a trace was accepted before the shard's oldest pack was sealed, so the check also reads the pages of those traces. That is about one pack for each shard, and the restored traces; not timed. The test is
`TestSearchFindsASplitHistoryThatWasCopiedIntoOnePage`, which fails without it. It writes the page itself, without an earlier release.
