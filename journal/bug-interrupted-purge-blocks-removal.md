# H27: an interrupted purge blocked a later `remove`

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** The removed node kept saying that it held fragments.

**Cause.** A file of a generation that never committed did not become garbage.

**Fix.** The audit commits an unchanged generation for an intact blob that has such a file.

**Test.** `TestFileOfAnUncommittedRebuildIsDeleted`.

**Cost.** One log entry per interrupted rebuild.

No attempt failed.
