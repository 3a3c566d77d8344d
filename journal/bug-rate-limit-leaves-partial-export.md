# D45: a destination's rate limit leaves traces partly exported

- **Found by:** a model that tested the export's fixes and wrote none of the code.
- **Symptom:** With a token bucket that answers `ResourceExhausted`, about 270 of 300 traces were refused, and 7 to 13 left the queue with unsent spans.
- **Cause:** The fix of H26 took any accepted span as proof that there was no overload. A resend that was accepted in part always left the queue.
- **Fix:** A request that gets that status and is then accepted unchanged proves a rate limit. For the next minute, a span keeps its 10 attempts, no
  further trace is retried outside the request slots, and a partly resent trace stays queued.
- **Test:** `TestRateLimitedSpanKeepsItsAttempts`, `TestPartlyResentTraceStaysQueuedOnlyUnderARateLimit`.
- **Cost:** Each further resend repeats the accepted spans of its trace. Under a rate limit, a small span that is always refused delays other
  traces by its 10 attempts.
- **Failed attempt:** With retries still outside the slots, every span arrived, but 22 to 39 traces were refused on the way.
