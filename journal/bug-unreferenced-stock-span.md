# W27: a lost span to which nothing refers

- **Found by:** The project's own fault runs.
- **Symptom:** The trace is `complete` without it.
- **Cause:** No Retrace process ever sees the span.
- **Fix:** None.
- **Test:** An expected failure in test/knownissues.

## What could be observed

- The agent learns of a stock SDK only from its requests. A killed process and one that flushed and exited both end an idle connection in the same way, and one that
  has not exported yet has no connection. Recording a loss at every closed connection would mark all traces of a fleet with one HTTP exporter whose keep-alive expires.
- OTLP has no count of the spans that an SDK dropped, and none of a span's children.
- A span that ends after the status and dies with its host: marking it needs every trace of the late window to become `incomplete` whenever any host dies.
- One case had a witness and is fixed: a host that lost such spans while it was expired (bug-expired-host-returns-with-loss.md).

This is reasoning from the protocol; no variant was built.
