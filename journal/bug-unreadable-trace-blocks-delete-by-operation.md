# X282: `delete --operation` deletes nothing if another trace of the service is unreadable

- **Found by:** A model that tested the fixes of the store and wrote none of the code.
- **Symptom:** After the loss of the S3 object of a trace with another operation, `delete --service S --operation O` failed and kept its indexed match.
- **Cause:** The fix of X60 reads all traces of the service to find redacted names, and any error of that scan ended the command.
- **Fix:** That scan adds only possible matches, so the command deletes the certain ones after it fails. It then prints that the deletion is not complete, and exits with status 1 and the error. A failed scan for `--attribute` still deletes nothing.
- **Test:** `TestDeleteByOperationDeletesIndexedMatchesAfterAFailedScan`.
- **Cost:** None.
