# H24: many concurrent chunked requests starved one another

- **Found by:** It was a known limit, in [agent-memory.md](agent-memory.md).
- **Symptom:** With 100 senders in `TestLargeChunkedGzipBatchesSucceedAfterRetryableRefusals`, 37 batches were refused 30 times (one run).
- **Cause:** The transports of the waiting requests held the memory that the request with the mapping needed.
- **Fix:** While that request lacks memory, all but the four oldest waiters get 503. All 100 batches then succeeded in both of two runs, which took 36 and 39 s.
- **Test:** `TestLongQueueIsRefusedBeforeTheHolderOfTheMapping`.
- **Cost:** A request that can never fit gets the fifth and later waiters refused for up to 2.4 s. Requests that fit the pool do not wait, and are unaffected.
