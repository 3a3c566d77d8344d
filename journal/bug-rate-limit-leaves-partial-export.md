# D45: a destination's rate limit leaves traces partly exported

- **Found by:** a model that tested the export's fixes and wrote none of the code.
- **Symptom:** With a token bucket that answers `ResourceExhausted`, about 270 of 300 traces were refused, and 7 to 13 left the queue with unsent spans.
- **Cause:** The fix of H26 took any accepted span as proof that there was no overload. A resend that was accepted in part always left the queue.
- **Fix:** The exporter counts requests that fail and are then accepted unchanged. While that count rises, a span keeps its 10 attempts, and a partly
  resent trace stays queued.
- **Test:** `TestRateLimitedSpanKeepsItsAttempts`, `TestPartlyResentTraceStaysQueuedOnlyUnderARateLimit`.
- **Cost:** Each further resend repeats the accepted spans of its trace.
