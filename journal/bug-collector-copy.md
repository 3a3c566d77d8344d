# W42: a Collector in front of the agent makes plug-in spans appear twice

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Two copies and `span_id_reused`, for Java and Node.js.
- **Cause:** The resources differed: Java's by its entity references, and that of Node.js by [D41](bug-node-async-resource.md).
- **Fix:** The comparison of copies ignores entity references.
- **Test:** `TestContentHashIgnoresEntityReferences`.
- **Cost:** None.
- **Remains:** A Collector that edits spans or resources still gives two distinct spans.

**Open.** No fix of that was attempted. The trace has the warning `span_id_reused`. test/knownissues has an expected failure.
