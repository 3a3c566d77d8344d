# W37: a redaction pattern removes the breadcrumb

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** With the pattern `[0-9a-f]{32}`, a trace whose caller had no agent was `complete` with 2 of 5 spans.

**Cause.** The pattern replaced the host token in the trace state, so the span of an edge service looked like the entry of the request.

**Fix.** A well-formed `retrace` member of a span's trace state is kept. The other members are still redacted.

**Test.** `TestBreadcrumbInTheTraceStateIsNotRedacted`.

**Cost.** One more expression for a trace state that may match a pattern. Not measured.
