# A30: an unknown gRPC method gives still_running

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** The server span never ended.
- **Cause:** For an unknown method, grpc-go reports a trailer but neither `Begin` nor `End`.
- **Fix:** `retracegrpc` passes an `End` to `otelgrpc` after a trailer with no `Begin`.
- **Test:** `TestUnknownGRPCMethodEndsItsVisit`. It hides the end of the stream from the library, whose fix below would otherwise mask a failure of `retracegrpc`.
- **Cost:** One allocation for each RPC; not measured.

## Unwrapped otelgrpc

- **Fix:** The library finds the server in the span's context, and ends the span with its stream if the method is not registered and there is no `UnknownServiceHandler`.
  The context key and that option are unexported, so it uses reflection. With any unexpected type, or a span name other than the method, it does nothing.
- **Test:** `TestUnknownGRPCMethodEndsOneVisitWithEitherInstrumentation`, `TestCancellationDoesNotEndTheSpanOfARunningGRPCHandler`.
- **Cost:** One map lookup for each RPC, and a few reflective calls for one whose method is not registered; not measured.
- **Failed attempt:** Ending every span with its stream cut short the span of a cancelled handler, which the second test showed.
