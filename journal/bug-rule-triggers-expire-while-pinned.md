# D25, D33: Rule triggers expired although the agent held their spans

- **Found by:** a model that tested the agent (D25), and one that tested the core (D33). Neither wrote any of the code.
- **Symptom:** In a coordinator outage, a trigger ended as `expired` while its provisional pin held the spans, and so did the related triggers of a
  firmly pinned trace.
- **Cause:** The retry asked only whether the ring had spans of the matching trace. Compaction discards pinned and stored spans.
- **Fix:** `Buffer.RetainsSpans` also counts pins, and stored traces whose summary remains. The retry asks about both the matching and the triggered
  trace.
- **Test:** `TestRetainsSpansCountsPinsAndStoredTraces` and `TestRelatedTriggerIsRetriedWhileItsOwnSpansAreHeld`.
- **Cost:** Up to two lookups for each retry. Not measured.
- **Failed attempts:** None.
