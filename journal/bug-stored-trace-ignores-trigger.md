# D19: a host ignored the trigger of a trace that it had delivered

- **Found by:** A model that tested statuses and wrote none of the code.
- **Symptom:** A trace that had expired and was triggered again was `complete` without that host.
- **Cause:** The agent skipped the feed key of a trace that was marked as stored.
- **Fix:** It pins the trace and reports it without data. The leader fetches what no revision covers.
- **Test:** `TestKeyOfAStoredTraceIsAnsweredWithoutData`.
- **Cost:** One pin and one report on each host of a trace for each repeated trigger or reopening. Not measured.

Listing only the ID was rejected: a lagging host would reopen the trace with each key that the reopening sends.

[A later fix](bug-expired-trace-after-overwrite.md) covers a host that has also evicted the stored summary.

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. After a pin had outlived its summary, a repeated key reported stored spans as `evicted`. Reports now have `ReportEvictedStored`, which the leader accepts up to the count that it has accounted for (`TestSpansStoredUnderAnEarlierSummaryAreNotEvicted`). That count is no proof if the store has gone back to a revision from before those spans, as after a restore.
