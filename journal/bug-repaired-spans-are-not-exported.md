# D43: spans that a restore repairs are never exported

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** The store had `complete`, and the destination only `incomplete` status spans.

**Cause.** As in bug-export-skips-copied-revisions.md. A repair also kept the count of revisions.

**Fix.** The export sends a repaired trace whole. A repair repeats the last revision if the count would not rise.

**Test.** `TestRepairedSpansAreExportedUnderAHigherRevision`, which fails without the fix.

**Cost.** None known.
