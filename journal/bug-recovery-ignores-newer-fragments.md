# D39: a recovery from a replica that missed a purge destroyed the other traces of the blob

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** 16 to 18 of 20 traces had no span, although enough intact fragments existed.

**Cause.** The older catalog named files that the purge had replaced. The repair ignored the newer files, and then deleted them.

**Fix.** If too few fragments are intact, a repair prefers the files of a later generation. The checksums of the payloads decide what is kept.

**Test.** `TestRecoveryFromAReplicaThatMissedAPurgeKeepsTheOtherTraces`.

**Cost.** None measured. `LOST BYTES` does not count the traces that the undone purge had erased.

**Failed attempt,** found by a model that tested the fix and wrote none of it. Replacing only the fragments that were not intact still lost 6 to 12 of 50 traces on five nodes, because files from before and after a purge do not decode together.
