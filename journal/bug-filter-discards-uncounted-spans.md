# D95, D96: a plug-in discards spans that it does not send

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** With no fault, the spans of a second Python tracer provider were lost, and the trace was `complete` and `exact`. A Java service that set its
  sampler on the provider's builder lost every span (both D95). So did a Java exporter whose endpoint was set in a customizer (D96).
- **Cause:** The duplicate filter discarded whole batches, whether or not the plug-in had counted their spans. In Java it also took the endpoint from the
  configuration, whose default is the agent.
- **Fix:** In all three plug-ins the filter discards only a span that has the plug-in's state, and passes the others to the stock exporter. Java reads the
  endpoint from the exporter's `toString`, as it has no getter, and leaves an exporter with an unknown endpoint unfiltered.
- **Test:** `TestStockExporterSendsTheSpansThatThePluginDoesNot`, `TestJavaExporterWithAnEndpointFromCodeKeepsItsSpans`. `TestSupportedVersions` covers
  the `toString` of the oldest SDK and Java agent.
- **Cost:** One check for each sampled span, in the stock exporter's thread; not measured. Such spans are stock spans, so their traces are `inferred`, and
  every status waits for `export_wait`. A Python span that started before `install` is one too.
