# A2: `backup` succeeds over a damaged file, and its restore mislabels traces

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** One restored trace was `complete` with one of two spans, and another stayed `collecting`.

**Cause.** `backup` checked only the size of a file that it reused. A restore learned of the damage after it had sent the earlier revisions.

**Fix.** `backup` verifies each file that it reuses, and copies a damaged one again. A restore verifies a shard first, continues after a damaged file, and marks each
trace that may have had a revision in it.

**Test.** `TestDamagedBackupFileIsReportedAndReplaced`, which fails without the fix.

**Cost.** Each backup reads the whole directory. Not measured.
