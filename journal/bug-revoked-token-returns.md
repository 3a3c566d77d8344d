# X5: a revoked token works again after an invalid edit

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** `admin.token` was emptied, and 5 s later got an invalid line. The old token then deleted a trace.

**Cause.** A file was read only when a request needed it, so the node never saw the empty file and kept the content before it.

**Fix.** `reload.Value` polls its files every 0.5 s, which also covers certificates.

**Test.** `TestInvalidEditDoesNotUndoAChangeThatWasNeverUsed`.

**Cost.** A node with credentials reads up to nine small files twice a second. Not measured.
