# A101: an injection before an instrumented client gives call_unresolved

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** A handler injects the context into headers and passes them to an instrumented client, which injects again. With each plug-in, the whole trace is `incomplete`.
- **Cause:** The first injection is a call whose breadcrumb is overwritten and never sent.

**Open.** No fix is safe. A handler that first sends those headers through an uninstrumented client or a queue, and then passes them to the instrumented client,
makes the same calls to the plug-in with the same carriers. If that first callee is lost, it leaves no record, so both traces have the same records and one of them is partial.
An attempt that cancelled the first call in Python passed the expected failure, and failed the test of the other case: it extends W14 to every handler. The Go library makes that choice, which is part of W14.
Removing the redundant injection avoids the bug. `TestInjectionBeforeAnInstrumentedClientExpectsOneCallee` is the expected failure, and
`TestClientSpanDoesNotHideTheCallOfAServerSpan` guards the other case.
