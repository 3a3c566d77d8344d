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

A survey of seven more clients under agent 2.34 followed two redirects with each. OkHttp, Jetty, Reactor Netty, Vert.x and AsyncHttpClient had a span for each request, and need no hook.
Apache's asynchronous client shares the hook of the classic one. Google's client got its own, and so did Apache's default retries.

- With no `tracecontext` propagator the headers need not show the trace ID, so the plug-in keeps it for the latest 4,096 calls.
- With no Java agent, a `URLConnection` is the carrier, and a new URL at the end of the span shows a redirect. Their number is private, so two requests are assumed.
- The test of Google's client found another bug. Reading its response makes the Java agent start a span for the connected `URLConnection`, whose injection throws, and that span never ends.
  Its visit then stayed open. A visit now stops waiting for such a span.

`TestJavaRedirectExpectsACalleeForEachRequest` runs six clients under agents 2.0 and 2.34 and with B3 headers, and `TestAiohttpRedirectExpectsACalleeForEachRequest` covers `aiohttp`.

**Open** for a Java client with no hook. With no Java agent, that is every client but `HttpURLConnection`, and its second redirect: the plug-in cannot change their classes, and sees only the injection.
`TestRedirectWithNoJavaAgentExpectsACalleeForEachRequest` is the expected failure.
