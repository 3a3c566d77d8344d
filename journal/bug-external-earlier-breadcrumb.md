# X13: a declared destination gets the breadcrumb of an earlier injection

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** A reused header kept its `retrace` member.
- **Cause:** An empty `tracestate` overwrites nothing.
- **Fix:** All four clients remove the member from the carrier in that case. A plug-in can do so only for a carrier that it can read.
- **Test:** `TestExternalDestinationGetsNoEarlierBreadcrumb` and a case of `TestEdgeCases`.
- **Cost:** None.
