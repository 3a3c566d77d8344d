# X270: the import after a forced recovery makes deleted traces readable

**Found by.** A model that tested the fixes of the store and wrote none of the code. The fix of A20 (bug-lost-trace-is-not-found.md) caused it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `delete --attribute --purge` right after the recovery reported that no copy remains, and the traces were then readable. | Its search preceded the import. | Searches, term lists and reads of an absent trace answer 503 unless the replica has finished the import since the last recovery. | `TestNoTraceIsAbsentWhileTheImportFromTheBucketIsUnfinished` |
| Traces that were deleted in an outage of the bucket were imported. | The deletion succeeded without its entry in the bucket, and nothing retried that. | The deletion takes effect but answers 503. The coordinator also retries the upload while it runs, because a repeated filter no longer finds the traces. | `TestDeletionInAnOutageOfTheBucketFailsAndIsLoggedLater` |
| Traces that were deleted through a coordinator with a clock 26 h slow were imported. | That clock dated the entry, so they seemed to be stored again after the deletion. | The import omits every trace with a logged deletion. | `TestSegmentsInTheBucketOutliveAForcedRecovery/DeletionWithASlowClockHolds` |

The same date kept a recovery from repeating a deletion that the survivor had missed. An entry now has the later of that clock and the shard's time.
On real coordinators, 6 of 6 deleted traces were readable without that change and none with it. No regular test covers it, because the suite cannot offset the clock of one process.

**Cost.**

- The 503s last as long as the import, which an unreadable object or the size cap can hold up.
- Only a replica that has led the shard since its start knows that the import is finished. In a shard with `--store s3` that has ever had a forced recovery, the others pass those requests on, and a new leader first lists the bucket. Not timed.
- A trace that was deleted, stored again a day later, and then lost with the disks is 404, which belongs to A20.
- One optional field in the response to a forwarded deletion.
