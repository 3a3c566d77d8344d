# W44: a failed call through `RegisterProtocol` expects no callee

- **Found by:** a model that tested the fix of A8 and wrote none of the code.
- **Symptom:** The callee was killed during the call, and the trace was `complete` without its spans.
- **Cause:** That fix took every `http.Transport` to report its connections, but one passes a registered scheme to any other transport.
- **Fix:** With no report, `retracehttp` expects no callee only for an expired context or one of the errors of request validation.
- **Test:** `TestFailedCallExpectsACalleeUnlessItIsInvalid`.
- **Cost:** An error of the transport's `Proxy` function, or a context that expires just before the transport checks it, gives `call_unresolved`.
