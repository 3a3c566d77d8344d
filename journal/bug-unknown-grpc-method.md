# A30: an unknown gRPC method gives still_running

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** The server span never ended.
- **Cause:** For an unknown method, grpc-go reports a trailer but neither `Begin` nor `End`.
- **Fix:** `retracegrpc` passes an `End` to `otelgrpc` after a trailer with no `Begin`.
- **Test:** `TestUnknownGRPCMethodEndsItsVisit`.
- **Cost:** One allocation for each RPC; not measured.
- **Remains:** Unwrapped `otelgrpc` still does not end the span.

**Open.** No fix of that was attempted: the fault is in `otelgrpc`. test/knownissues has an expected failure.
