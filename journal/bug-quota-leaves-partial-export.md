# D46: a quota per time window leaves a trace partly exported

- **Found by:** a model that tested the export's fixes and wrote none of the code.
- **Symptom:** A gRPC destination accepted 100 spans a minute, and otherwise answered `ResourceExhausted` with no `RetryInfo`. In 4 of 6 runs a trace left
  the queue with unsent spans. f6c4e16 has the bug too.
- **Cause:** Each resend had the whole trace. To avoid endless repeats, a trace that was accepted in part left the queue unless a rate limit was
  proved, and a quota that resets between two resends gives no proof. Also, the last refusal of a trace decided alone, so one invalid span or revision
  dequeued spans that had only a temporary failure.
- **Fix:** A trace stays queued while any span has a failure that a retry may repair. The leader keeps digests of the accepted requests of each
  queued trace, and the next resend omits those. Splitting is deterministic, and a digest covers every byte, so only an identical request is omitted. A
  trace above the whole quota therefore finishes too.
- **Test:** `TestTraceAboveAQuotaStaysQueuedUntilEachSpanIsSentOnce`, `TestInvalidSpanDoesNotDequeueTheOtherSpans`,
  `TestPartlyResentTraceStaysQueuedAndRepeatsNoSpan`.
- **Cost:** A span above a gRPC size limit is sent again until its trace expires or is discarded, in the end once an hour. A new leader repeats the accepted spans
  once. The digests take up to 2.6 MB for each shard; beyond that, resends repeat accepted spans. Speed was not measured.
