# W3: a late span clears a confirmed loss

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A confirmed `spans_dropped` became `complete` after the ring wrapped.
- **Cause:** `AddReport` replaced the stored count flags with those of a truncated summary.
- **Fix:** Only an untruncated report clears them.
- **Test:** `TestTruncatedSummaryDoesNotClearADroppedSpan`.
- **Cost:** None expected.
- **Remains:** A drop that first occurs after the truncation shows only if a record refers to the span.
