# W210: a redirect within one span hides a callee

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** A service with a plug-in followed a 307 of a stock service, which was killed before its export. The trace was `complete` and `exact` without it.
- **Cause:** `requests`, the JDK's `HttpClient` and Apache HttpClient 5 follow a redirect within one span, so both servers got one call ID. It is [W77](bug-failover-shares-call-id.md) in the plug-ins.
- **Fix:** The Python plug-in wraps `http.client.HTTPConnection.endheaders`, and writes the request markers of W77. A request to a declared address gets none.
- **Test:** `TestPythonRedirectExpectsACalleeForEachRequest`.
- **Cost:** One wrapper call for each request of `http.client`; not measured. A redirect or retry is `call_unresolved` if one hop records no span, as it already was with a span for each hop.
- **Regression:** [A263](bug-proxied-redirect.md), which is fixed.

**Open** in Java and for `aiohttp`, for which nothing was built. Each client would need its own instrumentation, in Java of its bytecode, because the plug-in sees one injection.
`TestJavaRedirectExpectsACalleeForEachRequest` is the expected failure.
