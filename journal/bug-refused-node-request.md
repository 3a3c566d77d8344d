# A130, W132: a refused request of Node.js gives call_unresolved

- **Found by:** a model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** With the default instrumentation, a refused `http` request made a whole trace `incomplete`, also one that had waited for a socket of a pool.
- **Cause:** The fix of W100 required a failed `tcp.connect` child. The `net` instrumentation patches only if the service requires `net`, and the connection of
  a queued request is not its child.
- **Fix:** With no such child, the span's own error exempts it, unless there is evidence that the error is of another connection: it names another port, IP address
  or host name, a child has connected, or an `http`, `undici` or `tcp.connect` span of that host has the same error for another destination.
- **Test:** `TestIsUnsentCall`, `TestNodeHTTPCallIsUnsentOnlyIfItsOwnConnectionFailed`.
- **Cost:** One more pass over the scanned spans in a search for gaps, and 8 bytes for each refusal. Speed was not measured. With no `tcp.connect` child, two refused
  names with the same error text give `call_unresolved`, as does a refusal by a proxy.
- **Rejected:** The plug-in could require `net`. That adds spans to the service's existing pipeline, and helps neither a pool nor the stock SDK.

## A sent request that is destroyed with a refusal (W132)

- **Cause:** A sent request with no span of its connection, which the service destroys with an error that fits its own destination, has the same span as a refused one.
- **Fix:** The plug-in observes the socket of each request, and adds `network.peer.address` if a connected one fails with such an error. A span with a peer is never unsent.
- **Test:** `TestNodeRequestThatIsDestroyedWithARefusalHasItsPeer`, `TestIsUnsentCall`.
- **Cost:** A wrapper of `ClientRequest.onSocket`, and up to four listeners for each request. Speed was not measured.

**Open** for the stock SDK, where no fix exists. With `instrumentation-http` 0.223, `destroyed_request.js` gave two sent requests and a refused one the same name, attributes, status
and event, stack trace included, apart from their paths. `TestNodeHTTPCallThatIsDestroyedWithARefusalOfItsDestinationExpectsACallee` is the expected failure.
