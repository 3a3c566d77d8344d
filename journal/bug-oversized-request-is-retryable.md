# A65: an oversized request got 503 while memory was short

**Found by** the project's own `TestIngest`, which failed twice on a busy machine.

**Symptom.** 100 MB of zeros, compressed, got 503 "too many requests are in progress" in place of 413. An exporter would repeat such a request until
its timeout. The refusal also counted as a loss of the host, although the request had no span.

**Cause.** The size of a compressed request is known only once it is read, and the memory for reading it was refused first. With the race detector,
the largest request leaves about 1 MB of the budget free, at `f6c4e16` too.

**Fix.** The search of a refused request already reads its remainder in constant memory. It now counts the bytes, and answers 413 if they pass the limit.

**Test.** `TestOversizedRequestIsNotRetryableWhileMemoryIsShort`.

**Cost.** The refusal of a malformed request can take up to 1.5 s longer. If the count takes longer than that, the answer is still 503.
