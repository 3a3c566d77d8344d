# W42: a Collector in front of the agent makes plug-in spans appear twice

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Two copies and `span_id_reused`, for Java and Node.js.
- **Cause:** The resources differed: Java's by its entity references, and that of Node.js by [D41](bug-node-async-resource.md).
- **Fix:** The comparison of copies ignores entity references.
- **Test:** `TestContentHashIgnoresEntityReferences`.
- **Cost:** None.

## A Collector that adds attributes

- **Cause:** Only equal spans were duplicates.
- **Fix:** A read omits a span if another one is equal apart from further attributes of the span, the scope or the resource, or a schema URL. No value is lost.
- **Test:** `TestSpanIsOmittedOnlyForACopyWithAllItsAttributes`.
- **Cost:** One more pass over a trace in which distinct spans share an ID. Not measured. The export sends both if the richer copy comes in a later revision.
- **Limit:** If each copy has something that the other lacks, both stay. Omitting one would lose data, and merging them would give a span that no client sent. P3 forbids both.
- **Failed attempt:** Keeping one of two copies that differ only in attribute values dropped a value from the trace. `TestOnlyEqualSpansAreRemoved` and two more tests of
  that promise failed. Neither copy says which one a Collector has edited.
