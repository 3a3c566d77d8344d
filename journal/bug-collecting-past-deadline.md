# H12: a trace stays `collecting` past 40 s

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** It happened while a request streamed spans, after a failover, and under repeated triggers.
- **Cause:** The deadline was not checked during a fetch. A new leader counted from the latest trigger.
- **Fix:** At the deadline the leader awaits only the data that hosts had at the trigger. Replicas keep the time of the oldest unfinished trigger. From 40 s on, a read says `incomplete` while later triggers are pending.
- **Test:** deadline_test.go in `traversal`.
- **Cost:** 8 bytes for each pending trace.

## Remainder

A model that tested the fix and wrote none of the code found the first case. The other two were known.

| Case | Fix | Test |
|---|---|---|
| A whole trace read `still_running` at 40 s although its last trigger was over an export wait old | A deferred trigger is verified up to its own time, not up to the end of the previous round. | `TestDeferredTriggerIsVerifiedUpToItsOwnTime` |
| Snapshots lacked the time of the oldest trigger | A snapshot lists such a trace twice, which earlier releases read correctly. | `TestSnapshotRestoresTriggersAndCatalog` |
| A streaming request read `collecting` again right after each status | A read keeps that `incomplete` status until the next one. So does [a search](bug-search-status-differs-from-read.md). | `TestStreamingRequestKeepsItsStatusUntilTheNextOne` |

No answer is right in every respect for a trace whose triggers follow each other within the export wait for over 33 s. At 40 s its last trigger
cannot be verified yet: `collecting` breaks the deadline, and `complete` may lack a span that ended before that trigger. It reads `incomplete` with `confirmed: false`, the lesser fault.

**A failed attempt.** A read that kept the last `complete` status from 40 s on passed the reproduction on the real programs. In a second run a host was then cut off and got a consumer's span, and a further trigger was accepted.
The trace read `complete` without that span, where the current rule reads `incomplete`. The change was discarded.

**Open.** Each of the three statuses breaks a promise for continuous triggers, so no fix exists. test/knownissues has an expected failure.
