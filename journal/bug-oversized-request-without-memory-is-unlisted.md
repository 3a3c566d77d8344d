# W110: an oversized request that got no memory was not recorded as a loss

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** Slow uploads held all request memory. An oversized request got 413, and a trace with a span at its end was `complete` without it.
- **Cause:** The [fix of A65](bug-oversized-request-is-retryable.md) answers 413 in place of 503. After a 413, only a prefix that starts as OTLP counted as a loss, and this request had no prefix.
- **Fix:** An empty prefix counts as OTLP. Any other prefix has at least 16 KiB.
- **Test:** `TestOversizedRequestThatGetsNoMemoryIsALoss`.
- **Cost:** An oversized request that is not OTLP counts as a loss while all request memory is in use, as it did before that fix.
