# X46: an export credential appears in the status and the log

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** With `--export-endpoint=...?api_key=KEY`, a failed connection published the key in `export_failing`, which a read token may fetch.
So did a header typed as for curl, `Authorization: Basic BASE64==`, with which every export failed.

**Cause.** The error of `net/http` has the whole URL but for the password, and quotes an invalid header name. Headers were not validated.

**Fix.** The OTLP client, which forwarding also uses, refuses an invalid header at the start without quoting it, and removes the user
information and the query from its errors. A key in the endpoint's path cannot be recognized, and is still shown.

**Test.** `TestErrorsOmitCredentials`.

**Cost.** A node with an invalid header no longer starts. None of its requests could be sent.
