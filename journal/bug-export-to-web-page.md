# D15: the export counts a web page as a delivery

**Found by** a model that tested the connectors and wrote none of the code.

**Symptom.** With Jaeger's query port as the endpoint, the cluster was `healthy` and no trace ever arrived.

**Cause.** Any 2xx status counted as success.

**Fix.** A 2xx response with an HTML body is a wrong endpoint, which is retried without limit. Forwarding uses the same client. Other bodies
still count as success, because some destinations answer with JSON or text.

**Test.** `TestWebPageIsNoDelivery`.

**Cost.** None known.

**Failed attempt,** found by a model that tested the fix and wrote none of it. Trusting `Content-Type` refused a receiver that answers `{}` as text/html, and took the text `healthy` for a delivery. A response must now be protobuf or JSON,
so a receiver that answers other text counts as a wrong endpoint.
