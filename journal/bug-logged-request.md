# A261: a transport that logs its requests makes every trace incomplete

- **Found by:** A model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** With a Go base transport that calls `httputil.DumpRequestOut` or `Request.Write` and sends the request once, every trace was `call_unresolved`.
- **Cause:** Both call the `WroteHeaderField` hook, so the fix of [W77](bug-failover-shares-call-id.md) counted a second request.
- **Fix:** A written breadcrumb counts only once for each connection that `GotConn` has reported. The in-memory connection of `DumpRequestOut` has no remote address, and is ignored.
- **Test:** `TestLoggedRequestGetsMarkersOnlyForItsConnections`.
- **Cost:** One more hook for each client span of `otelhttp`; not measured. A transport that reports no connection with a remote address, such as one that calls `Request.Write`
  on its own socket, gets no markers. It belongs to the open part of W77.
