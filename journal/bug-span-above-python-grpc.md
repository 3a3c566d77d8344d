# A133: a client span with an address above Python's gRPC client gives call_unresolved

- **Found by:** a model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** With the stock Python SDK, the service's own client span with `server.address` wrapped a gRPC call. The whole trace was `incomplete`.
- **Cause:** Since the fix of W31, a child call with no address is not a lower layer of a parent that has one. Python's gRPC instrumentation records no address.

**Open.** No fix is safe. A span around an uninstrumented call to that address, with a nested gRPC call to another service, has the same spans once its own callee is lost.
`TestWholeAndPartialNestedCallsOfAStockSDKHaveEqualSpans` shows that with the stock Go SDK and a span of the same form.
An attempt that accepted a child with no address passed the expected failure, and made two partial traces of `TestGapsOfUncountedSpans` `complete`. Omitting the outer span's address avoids the bug.
`TestClientSpanWithAnAddressIsResolvedByPythonGRPC` is the expected failure.
