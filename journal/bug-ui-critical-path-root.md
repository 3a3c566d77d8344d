# U4: The critical path started at an orphan

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** With a root of 100 ms and an orphaned consumer of 900 ms, the path held only the consumer.
- **Cause:** `addTimings` took the longest span with no stored parent.
- **Fix:** A span with no parent ID comes first, then one that is no consumer, then the longest.
- **Test:** `TestWebUICriticalPathStartsAtRoot`.
- **Cost:** None.
