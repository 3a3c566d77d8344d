# H80: searches get 429 for minutes after the collection of a large trace

- **Found by:** one failure of `TestCollectionOfALargeTraceStaysInsideTheMemoryLimit` on a loaded machine.
- **Symptom:** Two searches each waited a minute for memory, and got 429.
- **Cause:** A read gets what the live heap of the last garbage collection leaves. An idle node repeats that cycle after 50 times its CPU time, which on a busy machine includes its waits.
  A build that never repeats it gave the same log in 2 of 8 runs. The failed run had no record of the cycle's time.
- **Fix:** While a read waits for memory, a cycle is overdue after 10 s at most. That build with the fix passed 8 of 8 runs.
- **Test:** `TestWaitingReadShortensTheIntervalAfterASlowCycle`.
- **Cost:** Up to one more cycle in 10 s while reads wait, and two atomic additions for each reservation. Not measured.

No attempt failed.
