# W101: a failover below one span of a plug-in hides the first callee

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** A service injected one client span for each of two servers. The first was killed before its export, and the trace was `complete`, in all three plug-ins.
- **Cause:** A client or producer span kept its call ID if the carrier had its context, and a client span also if the carrier could not be read. It is W48 in the plug-ins.
- **Fix:** Each injection of a span is a new call, as in Go. The exception is a span of Java's stock instrumentation, some of which, such as RabbitMQ's, injects one
  request repeatedly. It is recognized by the scope prefix `io.opentelemetry.`.
- **Test:** `TestFailoverWithOneCarrierExpectsEachCallee`, `TestJavaInstrumentationThatInjectsTwiceExpectsOneCallee`.
- **Cost:** Code that injects a span twice for one request gets `call_unresolved`, as with A35 in Go. Speed was not measured.
- **Remains:** In Java, code that runs below a span of stock instrumentation and injects that span for a second server makes one call. The plug-in sees the same
  injections as for one request, as in W14.
