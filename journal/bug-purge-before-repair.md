# D50: a purge directly after a forced recovery destroys other traces

- **Found by:** The model that fixed X26. Its immediate purge made an earlier tester's script fail.
- **Symptom:** After a recovery from a replica that had missed a purge, 33 to 36 of 50 other traces had no spans.
- **Cause:** Only the files of the undone purge held the blob. The repair reads those, but a purge did not, and with the loss accepted it gave up all that the catalog's fragments lacked.
  A trigger could likewise copy such a trace without its spans, and so hide the pages that the repair makes readable again.
- **Fix:** A purge of a blob whose loss is accepted uses the sources of the repair. A trace with an unreadable payload is not copied while a repair is due; its pack is retained.
- **Test:** `TestPurgeBeforeTheRepairOfAnUndonePurgeKeepsTheOtherTraces`. The copy was found by reading, and has no test.
- **Cost:** One listing of the fragments for each such blob.
