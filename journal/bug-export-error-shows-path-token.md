# X61: an export error shows a token in the path of the endpoint

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** Some destinations take their token in the path. After a connection error, it was in the log and in the status, which a read token can fetch.
- **Cause:** `removeCredentials` removed only the user information and the query.
- **Fix:** Errors have the scheme and the host, and the path only if it is `/v1/traces`. A second tester found the token in an error page that repeats the path, so the path and the query are removed from that text too.
- **Tests:** `TestErrorsOmitATokenInThePath`, `TestErrorOmitsAPathThatTheDestinationRepeats`.
- **Cost:** A connection error does not show a custom path.
