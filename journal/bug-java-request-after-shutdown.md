# W43: a request that reaches a Java service after the SDK's shutdown has no span

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** A service served for 6 s after SIGTERM. A request that it passed on in that time gave a `complete` trace with no span of that service.
- **Cause:** The SDK's no-op spans have the context of their parent. Their injection wrote a whole visit with no span, which matched the inbound call.
- **Fix:** After the shutdown no visit gets an `E` record, and each extraction starts a visit. The trace lists the host as `still_running`. The spans
  cannot be kept, because the SDK does not create them.
- **Test:** `TestJavaRequestAfterTheSDKHasAVisitWithNoEnd`.
- **Cost:** One volatile read for each extraction; not measured.
