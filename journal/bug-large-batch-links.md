# A103: a batch consumer acknowledges only 128 messages

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** One consumer span linked to 150 messages, and 22 of their traces kept `call_unresolved`.
- **Cause:** The plug-ins read the links of the ended span, after the SDK's limit.
- **Fix:** In Python and Node.js the sampler, which gets every link, passes them to the span's state. If the SDK has dropped any, those are acknowledged too.
  A consumer span's method for adding a link also keeps up to 10,000, a case that a model that tested the first fix found.
- **Test:** `TestConsumerAcknowledgesLinksAboveTheLimit`, `TestConsumerAcknowledgesEachAddedLinkOnce`.
- **Cost:** A span keeps its dropped links until it ends, and each start of a span stores and reads one more variable. Speed was not measured.

**Open** in Java, whose span builder drops links before any extension sees them. Raising the limit would
change the spans of the service's existing pipeline, and acknowledging each extracted context would also match a call whose visit is then lost.
`OTEL_SPAN_LINK_COUNT_LIMIT` avoids the bug. `TestJavaConsumerAcknowledgesLinksAboveTheLimit` is the expected failure.

**Undone fix.** Each Java thread kept up to 10,000 contexts that it had extracted since it last started a span, and acknowledged those that matched the dropped links.
That passed the expected failure. A model that tested the fixes of the clients and wrote none of the code found that pool threads which extract contexts
and start no span exhausted the service's heap (`OutOfMemoryError` with `-Xmx256m` and 9,000 contexts for each thread), which is worse.
