# W130, A134, A135: connections are miscounted below retracehttp

- **Found by:** a model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** A mirrored request with `context.Background()` expected no callee, so a partial trace was `complete` (W130). A whole trace was `call_unresolved`
  after a request for a token with the same context (A134), or if a mirror connected after the response (A135).
- **Cause:** The count of connections was taken as the count of sent attempts. It lacks an attempt with another context or one in progress, and includes other requests.
- **Fix:** `Call.NewClientTrace` observes more of `net/http`. After a response, an ID expects no callee only for an attempt that asked for a connection, got none,
  and has a failed lookup, dial or handshake. If no attempt connected, only as many IDs are exempt as attempts asked. A connection prevents the reuse of the ID unless
  its headers were written without the call's context. Selecting the wrong ID leaves an unsent one unmatched, so it hides no callee.
- **Test:** `TestBaseTransportExpectsACalleeForEachAttemptThatIsNotKnownToFail`.
- **Cost:** Five more hooks for each request of `retracehttp`, one of which runs for each header. Speed was not measured. `call_unresolved` now results if the base injects
  twice for one attempt, which looks the same as W130, or abandons a hedged attempt that is still connecting. Both belong to A35.
- **Rejected:** Recording the exempt ID again at a late connection. A revision that was stored meanwhile lists that call as matched, which would hide its callee.
