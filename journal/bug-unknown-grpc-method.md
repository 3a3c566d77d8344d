# A30: an unknown gRPC method gives still_running

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** The server span never ended.
- **Cause:** For an unknown method, grpc-go reports a trailer but neither `Begin` nor `End`.
- **Fix:** `retracegrpc` passes an `End` to `otelgrpc` after a trailer with no `Begin`.
- **Test:** `TestUnknownGRPCMethodEndsItsVisit`.
- **Cost:** One allocation for each RPC; not measured.
- **Remains:** Unwrapped `otelgrpc` still does not end the span.

Two other signals were considered by reading. The server's list of methods is in the span's context, but only under an unexported key of grpc-go. A finalizer could end
a span that nothing refers to, but an idle process collects garbage only every 2 minutes, long after the status is due.

**Open.** No fix of that was built: the fault is in `otelgrpc`. The library sees only that the stream's context ends, as it also does
when a client cancels a running handler, so ending the span then would cut real spans short. test/knownissues has an expected failure.
