# H1: concurrent Extract ends a Go service

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `fatal error: concurrent map writes` with four goroutines on one `http.Header`.
- **Cause:** `Extract` removes the breadcrumb, and took no lock for a `HeaderCarrier`.
- **Fix:** It takes one of 251 locks, by the address of the map. The plug-ins only replace an existing value.
- **Test:** `TestConcurrentExtractFromOneHeader`.
- **Cost:** One lock for each request; not measured.
