# D11: `size_limit` far below the cap

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** Traces of 68 MB and of 2 MB lost spans.
- **Cause:** The leader applied the pin's mean compression ratio to each chunk. The agent gave each span its own block if the resource exceeded the block size.
- **Fix:** The leader divides only the bytes that it has not counted. A block is at least twice as large as its source.
- **Test:** `TestCompressionRatioOfEarlierBlocksDoesNotReachTheSizeCap`. `TestPinDoesNotRepeatALargeResourceForEachSpan` covers the agent.
- **Cost:** None expected.
