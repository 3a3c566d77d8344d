# D13: a second `recreated` recovery repeated terms and pack IDs

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** With S3, traces that were accepted after the second recovery were 404.

**Cause.** The new term was the highest surviving term plus 65,536, which is the same whenever no log survives. Reads then chose the objects of the earlier group.

**Fix.** The term is at least 1,024 times the epoch, which is the Unix time of the recovery in milliseconds. Without any surviving log this relies on the clock of the coordinator
that runs the second recovery being later than that of the first, as the order of epochs already did.

**Test.** `TestRecreatedGroupRepeatsNoTerm`.

**Cost.** After a recovery, a term takes 8 bytes as a varint instead of 3.

No attempt failed.
