# W150: a Node.js request that is destroyed with the refusal of a Unix socket expects no callee

**Found by** a model that tested the last client fixes and wrote none of the code.

**Symptom.** The request had been sent, its callee was killed, and the trace was `complete`.

**Cause.** The fix of A130 took an error whose text it could not parse for one of the request's own destination.

**Fix.** An error message exempts the request only if it names that destination.

**Test.** `TestIsUnsentCall`, with three more rows.

**Cost.** A refused request to a Unix socket is `call_unresolved`.

No attempt failed.
