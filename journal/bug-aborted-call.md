# W100: a sent request that fails with the error of another connection expects no callee

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** A Node.js service aborted a sent request with the `ECONNREFUSED` of its cache. The callee was killed before its export, and the trace was `complete`.
- **Cause:** `IsUnsentCall` took the text of any error as proof that the request had no connection.
- **Fix:** Each instrumentation also needs evidence about the request's own connection. `undici` and OkHttp set the peer once there is one, so it must be
  absent. `httpx` must report `ConnectError`, which excludes the `OSError` of a streamed body. The span of Node.js's `http` is the same in both cases, so its
  error is compared with its destination and with the other spans (bug-refused-node-request.md).
- **Test:** `TestIsUnsentCall`, `TestNodeHTTPCallIsUnsentOnlyIfItsOwnConnectionFailed`.
- **Cost:** The search for gaps makes one more pass over the
  scanned spans. Speed was not measured.
- **Remains:** By reading, a streamed `httpx` body that itself calls `httpx` and is refused passes for the outer request's refusal.
