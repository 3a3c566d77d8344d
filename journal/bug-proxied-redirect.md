# A263: a Python redirect through a proxy ignores a declared destination

- **Found by:** A model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** With `http_proxy`, a redirect of `requests` or `urllib` to a declared destination gave `call_unresolved`.
- **Cause:** The fix of [W210](bug-redirect-in-one-span.md) compared the declarations with the connection's address, which is the proxy's.
- **Fix:** If the request line has an absolute URL, the plug-in compares that URL's address.
- **Test:** `TestPythonRedirectThroughAProxyExpectsNoCalleeAtADeclaredDestination`.
- **Cost:** One match of a regular expression for each request of `http.client` within a span; not measured.
