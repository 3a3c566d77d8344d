# A161: an error shows the start of a password that contains `?`

- **Found by:** A model that read the export client and wrote none of the code.
- **Symptom:** The error for the endpoint `https://user:pass?word@host` quoted `https://user:pass`.
- **Cause:** `removeCredentials` took the `?` for the start of the query.
- **Fix:** If a `?` precedes the path and an `@` follows it, the error has only the scheme.
- **Test:** `TestErrorOmitsAPasswordWithAQuestionMark`.
- **Cost:** That error does not name the host.
