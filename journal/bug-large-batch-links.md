# A103: a batch consumer acknowledges only 128 messages

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** One consumer span linked to 150 messages, and 22 of their traces kept `call_unresolved`.
- **Cause:** The plug-ins read the links of the ended span, after the SDK's limit.
- **Fix:** In Python and Node.js the sampler, which gets every link, passes them to the span's state. If the SDK has dropped any, those are acknowledged too.
  A consumer span's method for adding a link also keeps up to 10,000, a case that a model that tested the first fix found.
- **Test:** `TestConsumerAcknowledgesLinksAboveTheLimit`, `TestConsumerAcknowledgesEachAddedLinkOnce`.
- **Cost:** A span keeps its dropped links until it ends, and each start of a span stores and reads one more variable. Speed was not measured.

## Java

- **Cause:** The span builder drops links before any extension sees them. Raising the limit would change the spans of the service's existing pipeline.
- **Fix:** Each thread keeps the contexts that it has extracted since it last started a span. If the latest are the span's kept links, in order, followed by exactly
  one for each dropped link, those are acknowledged when the span ends.
- **Test:** `TestConsumerAcknowledgesLinksAboveTheLimit`, `TestJavaConsumerAcknowledgesNoContextThatIsNotItsLink`.
- **Cost:** A thread-local list of up to 10,000 contexts, which each extraction and each start of a span use. Speed was not measured.

**Open** in Java for a link that was not extracted in that order, or is added after the start. The plug-in sees only the count of such links.
`OTEL_SPAN_LINK_COUNT_LIMIT` avoids the bug. `TestJavaConsumerAcknowledgesAnUnextractedLinkAboveTheLimit` is the expected failure.
