# A190: a pending trace expires while the index is behind

- **Found by:** An intermittent failure of `TestShardWhoseExpiryIsDelayedRefusesTriggersPastItsSizeCap` in CI.
- **Symptom:** A pack that was due expired although a late span of one of its traces was being collected.
- **Cause:** `findRequiredPosition` waits up to 5 s for the index, and took that timeout for an unreadable trace. Only a named trigger retains such a trace.
- **Fix:** A read that only waited for an index that advances, or that the shard's closure interrupted, retains the pack until the next round.
- **Test:** `TestExpiryKeepsAPendingTraceWhileTheIndexIsBehind`. With a delay of 350 to 600 ms injected into each table flush, and one of 1.5 s into the first
  round of retention, the intermittent test failed in 4 of 6 runs without the fix and in none with it. That test is unchanged.
- **Cost:** Expiry waits for a slow index. Not timed; no span or trigger takes this path.
- **Failed attempts:** 230 runs on oversubscribed cores did not reproduce it, and neither did a slow index alone.
