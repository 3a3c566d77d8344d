# A24: `related.last_requests` triggered later requests

- **Found by:** a model that tested the core and wrote none of the code.
- **Symptom:** After a batch of 211 requests, a trigger of request 10 selected 206 to 210.
- **Cause:** Once a trace had left the history of 128 requests, the whole history counted as its predecessors.
- **Fix:** The history then yields nothing, and the agent searches the 16,384 traces that precede the trace in the ring, in short steps and one search
  at a time. That also works after a restart. The search skips stored traces whose spans the ring has discarded. After 1.5 s it counts the rest as
  `expired`.
- **Test:** `TestLastRequestsAreEarlierRequests` and `TestScanTracesVisitsEachTraceOnceInOrder`.
- **Cost:** Such a trigger is answered up to 1.5 s later. Not measured.
- **Failed attempts:** A model that tested the first fix, and wrote none of the code, found two more cases. After a restart a short history counted as
  complete, so the ring was not searched. A resent batch entered the history twice, so later requests preceded the second copy. The ring is now searched
  while it has spans of an earlier process, or if the table may have evicted the operation. The history omits a span that it has seen within about 5,000
  requests, and the API counts from a trace's first occurrence (`TestLastRequestsAfterARestartOrAResentBatch`). That costs 128 KiB and one table lookup
  for each entry span. After a restart a rule queues the same search, which takes at most a tenth of a core
  (`TestLastRequestsOfARuleIncludeRequestsBeforeARestart`).
