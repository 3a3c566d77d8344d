# W3: a late span clears a confirmed loss

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A confirmed `spans_dropped` became `complete` after the ring wrapped.
- **Cause:** `AddReport` replaced the stored count flags with those of a truncated summary.
- **Fix:** Only an untruncated report clears them.
- **Test:** `TestTruncatedSummaryDoesNotClearADroppedSpan`.
- **Cost:** None expected.
- **Remains:** A drop that first occurs after the truncation shows only if a record refers to the span.

**The remainder did not show** on the real programs. In two runs the Go library dropped a late span for its size after the ring had wrapped, once with the
fingerprints overwritten too. Both traces became `incomplete`, with an unconfirmed `spans_dropped`. It has no expected failure.
