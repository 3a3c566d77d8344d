# A6: a confirmed loss on a host that never got the request

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** After a response from an HTTP cache, or a timeout on an idle connection.
- **Cause:** The library named the callee from a header of another call, or from an earlier response on the connection.
- **Fix:** `Retrace-Callee` also has the call ID. A call names its callee only if its own response proves it, so the cache of connections is gone.
- **Test:** `TestCachedResponseNamesNoCallee` and `TestHTTPCallWithoutResponseNamesNoCallee`.
- **Cost:** A call with no response is indirect, and the loss of its callee is unconfirmed. A released caller takes its calls to a new server for
  indirect. A released server behind a proxy is not named.
- **Remains:** A service on a released library has the bug until it is rebuilt.
