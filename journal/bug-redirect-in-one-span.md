# W210: a redirect within one span hides a callee

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** A service with a plug-in followed a 307 of a stock service, which was killed before its export. The trace was `complete` and `exact` without it.
- **Cause:** `requests`, the JDK's `HttpClient` and Apache HttpClient 5 follow a redirect within one span, so both servers got one call ID. It is [W77](bug-failover-shares-call-id.md) in the plug-ins.
- **Fix:** The Python plug-in wraps `http.client.HTTPConnection.endheaders`, and writes the request markers of W77. A request to a declared address gets none.
- **Test:** `TestPythonRedirectExpectsACalleeForEachRequest`.
- **Cost:** One wrapper call for each request of `http.client`; not measured. A redirect or retry is `call_unresolved` if one hop records no span, as it already was with a span for each hop.
- **Regression:** [A263](bug-proxied-redirect.md), which is fixed.

## Java and aiohttp

The plug-in sees one injection, so each client needs its own hook. The Python plug-in wraps `aiohttp.ClientResponse.start` at that instrumentation's first span.
The Java plug-in adds an instrumentation module to the Java agent, with advice on the method that follows a redirect in the JDK's two clients and in Apache HttpClient 4 and 5.

| Option | Result |
|---|---|
| Infer the second request from a callee's status 3xx | Rejected: it finds nothing when the redirecting server is the lost one. |
| Find the span by the current context | Rejected: the JDK's client follows a redirect on its own thread. The breadcrumb in the next request's headers names the span. |
| Call the propagator from the advice | It failed with a `VerifyError` in the service: Apache HttpClient 4 has Java 6 class files, which cannot call a static method of an interface. The call is now in an injected helper class. |

`TestJavaRedirectExpectsACalleeForEachRequest` runs the four clients under agents 2.0 and 2.34, and `TestAiohttpRedirectExpectsACalleeForEachRequest` covers `aiohttp`.

**Open** for a Java client with no hook, without the Java agent, or without the `tracecontext` propagator. `TestRedirectWithNoJavaAgentExpectsACalleeForEachRequest` is the expected failure.
