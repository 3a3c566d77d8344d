# D46: a quota per time window leaves a trace partly exported

- **Found by:** a model that tested the export's fixes and wrote none of the code.
- **Symptom:** A gRPC destination accepted 100 spans a minute, and otherwise answered `ResourceExhausted` with no `RetryInfo`. In 4 of 6 runs a trace left
  the queue with unsent spans. It stays listed as refused, and an operator can send it again. f6c4e16 has the bug too.
- **Cause, by reading:** `isRateLimited` needs a retry that succeeded in the last minute. A quota that resets between two resends gives none, so
  `resendTrace` dequeues a trace that is accepted in part.

**Open.** No fix was attempted. Keeping every such trace queued would repeat its accepted spans until it expires, if one small span is always refused.
test/knownissues has an expected failure, which runs one resend against a quota.
