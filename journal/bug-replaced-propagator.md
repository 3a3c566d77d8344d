# W45: a service that sets the global propagator removes the plug-in's

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** After `set_global_textmap`, a Python server span's injections were not recorded. A trace was `complete` and `exact` without a killed callee.
- **Cause:** The plug-in wrapped the global propagator only at its start.
- **Fix:** Python wraps a new global propagator at its first use, and a wrapper inside another one records nothing. Node.js, where a service can call
  `propagation.disable()` and set another, wraps it when the next span starts. Java's global propagator cannot be replaced.
- **Test:** `TestReplacedGlobalPropagatorRecordsEachCallOnce`.
- **Cost:** One type check for each Python injection or extraction, and for each Node.js span; not measured.
- **Remains:** No client sees an injection by a propagator that is not the global one, unless its span is of kind client or producer.
- **Failed attempt (A34):** Found by a model that tested the clients' fixes and wrote none of the code. Python's inner wrapper recognized the outer one by its carrier, so a
  propagator between them that copied the headers gave two calls and `call_unresolved`. A context variable now marks the outer injection, and the test
  has that case.

- **Failed attempt (other propagators):** A stock propagator only reads the span's context, as a logger does. A Go prototype inspected the stack in
  `SpanContext` and recorded a call for `TraceContext.Inject`. It saw that injection, but `SpanContext` took 378 ns in place of 23 ns (one run, on a loaded machine), and it
  knows only the functions that it names. Also, such an injection need not be a call: `opentelemetry.instrumentation.utils` in Python has its own
  `TraceContextTextMapPropagator` for SQL comments. No declaration covers an injection of a server or internal span (A31), so each such trace would stay `incomplete`.

**Open.** The case uses the Go library. test/knownissues has an expected failure.
No rule of the coordinator can fix it: with and without the lost callee,
the events are equal (`TestWholeAndPartialRequestsOfTheLibraryHaveEqualEvents`).
