# A143: search and read disagree while a trace gets spans or triggers

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** After 40 s, a streaming request reads `incomplete` and is listed as `collecting`, and a trace that is triggered every second reads
`incomplete` and is listed as `complete`. `status=incomplete` finds neither. A new trigger's name is absent from search until the next revision.
They agree again once the input stops.

**Cause.** A read derives the status from the pending triggers and the clock, to keep the 40 s (H12). The index has that of the latest revision.

**Fix.** A replica derives the status of each result as a read does, from the pending triggers and the revisions that the search has read anyway.
A search for `collecting` or `incomplete` also takes each pending trace with a finished revision as a candidate. To find those without reading the
traces of a storm, a pending trace has the position of the store's log at its first submission: only one with an earlier page, or with a completion
that left it pending, can have finished. The sort key does not depend on the status, so pages list a trace at most once.

**Test.** `TestSearchHasTheStatusOfAContinuouslyTriggeredTrace`, `TestSearchSelectsPendingTracesByTheStatusOfARead`, `TestPendingHistoryFollowsEveryFinishedRevision`.

**Cost.** 8 bytes for each pending trace. With 100,000 pending traces in a shard, such a search took 19 to 44 ms in place of 1 to 8 ms, and 43 to 53 ms if
10,000 of them had finished before (three runs each, local disk, a loaded machine). That omits the copy of the pending IDs, in batches of about 4,096.
After a snapshot is restored, the search reads every trace that was pending in it, until those finish.

**Unchanged.** Search terms, including the names of triggers, and `confirmed_loss` are those of the latest revision.

**Rejected.** `incomplete` in the header of a streaming trace's later revisions. Export, retention, backup and restore would take them for finished.
