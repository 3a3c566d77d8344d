# X20: behind a 301, a change reports success and does nothing

**Found by** a model that tested the clients and connectors and wrote none of the code.

**Symptom.** `settings set` exited 0 and `DeleteTrace` returned nil, with no effect.

**Cause.** The HTTP client follows such a redirect with a GET, and any 2xx status counted as success.

**Fix.** A call fails if a redirect changed its method, if it gets a web page, or if a trigger or deletion gets 200, which Retrace never
sends. The check is on the response, so it holds for a replaced `HTTPClient`.

**Test.** `TestChangeFailsIfARedirectAltersItsMethod`, `TestWebPageIsNoSuccess`.

**Cost.** A mock server must answer triggers with 202 and deletions with 204.
