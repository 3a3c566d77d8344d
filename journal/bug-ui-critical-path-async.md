# U5: The critical path misjudged spans that outlive their parent

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** A span of 990 ms under a parent of 1 ms did not count, and a child that ended 802 ms after the root did.
- **Cause:** Every child was clipped to its parent's interval.
- **Fix:** `groupByWaiter` assigns each span to the nearest ancestor that it does not outlive. It tolerates an overrun of 10% of the span, or 50% where clock skew can explain it. A server span always counts for its client span, which covers a timeout.
- **Test:** `TestWebUICriticalPathIncludesSpanThatOutlivesParent`, `TestWebUICriticalPathExcludesBackgroundSpans`.
- **Cost:** Spans do not record who waited, so this remains an inference from times. A call that a root abandoned without cancelling it looks like background work. Speed not measured.
