# W131: a span that a Python processor copies is stored twice

- **Found by:** a model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** A subclass of `BatchSpanProcessor` exported a copy with a new `SpanContext` to the agent. The trace had two spans or became `inferred`.
- **Cause:** Since the fix of D95, the duplicate filter recognized a counted span by the state in its `SpanContext` object.
- **Fix:** If the provider has a processor of the service's own, the plug-in also keeps the IDs of its latest 32,768 to 65,536 spans, and the filter checks those.
  A copy that waits for longer is exported, so the bound loses no span. Node.js filters no exporter of such a processor, and Java's state is in the trace state.
- **Test:** `TestPythonStockExporterDiscardsACopyOfACountedSpan`.
- **Cost:** Only with such a processor, two set insertions for each span and the memory of those IDs. Neither was measured.
