# A262: a retry after an HTTP/2 GOAWAY gives call_unresolved

- **Found by:** A model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** With a Go caller and a callee behind nginx, which closes a connection after 1,000 requests, whole traces were `incomplete`: 213 of 20,000 with 32 requests
  in flight, and 4 of 8,000 at 1,000 requests/s. A second run on a loaded machine gave 157 and 31, and 2 to 4 of 400 for a server that closes idle connections after 20 ms.
- **Cause:** `net/http` repeats a request that a GOAWAY has excluded. Since the fix of [W77](bug-failover-shares-call-id.md), each written request expects its own server span.

**Open.** No fix was built. `httptrace` reports neither the GOAWAY nor the reason of a retry. A callee that is killed before its response, followed by a base transport's retry,
calls the same hooks, so exempting an attempt with no response would hide that callee. The fix of W77 stays, because without it a partial trace was `complete`, which is worse.
`TestRequestThatIsRetriedAfterAGoAwayExpectsOneCallee` is the expected failure.
