# X7: requests take effect without an audit line

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** With standard error blocked, a read returned its spans and a deletion was committed, and neither line survived a restart. Two
routes had no line, and `export/discard` no object.

**Cause.** The line was written after the handler.

**Fix.** The line precedes the first byte of the response. An admin call that can change something first writes `audit start`. Waiting only
while another audit write is blocked was not built, because the first blocked request would escape.

**Test.** `TestAuditLinesPrecedeEffectsAndResponses`.

**Cost.** One or two more lines for each such admin call.
