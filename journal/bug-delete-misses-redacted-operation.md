# X60: `delete --operation` reports success and keeps a trace whose name is redacted

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** With a redaction pattern for emails, `delete --service S --operation "GET /users/alice@example.com" --purge` exited with 0 and "No copy remains". The trace stayed, as `GET /users/[REDACTED]`.
- **Cause:** Only attributes were compared with redaction in mind. An operation was looked up in the index.
- **Fix:** The command reads the spans of the service's traces, and lists each whose redacted entry span may have the name. It then exits with status 1.
- **Test:** `TestDeleteListsATraceWhoseOperationIsRedacted`.
- **Cost:** `delete --operation` reads those traces, as `--attribute` does. Not timed. One that is [too large to read](bug-large-trace-blocks-deletion.md) is listed as a possible match.
- **Regression, fixed:** A model that tested this fix found that the four concurrent reads exhausted a `--memory-limit` of 128MB with traces of 12 MB, so nothing was deleted.
  A refused batch is now halved, and a refused trace is read once more with no other read running (`TestDeletionListsAnUnreadableTraceAsAPossibleMatch`).
- **Limit:** `--service` selects by the stored name, as `list` does. A redacted service name must be given as it is stored.
