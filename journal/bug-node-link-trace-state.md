# A105: a Node.js link with a string as its trace state throws into the service

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** `span.end()` threw a `TypeError` for a link whose `traceState` was a string.
- **Cause:** The plug-in called `get` on it to read the breadcrumb.
- **Fix:** Such a link has no breadcrumb. The span cannot be encoded, so it is dropped with a warning, and its visit counts it.
- **Test:** `TestNodeLinkWithAStringAsTraceStateDoesNotThrow`.
- **Cost:** None.
