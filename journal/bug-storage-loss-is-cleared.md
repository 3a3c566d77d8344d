# W5: a later revision clears `storage_lost` and blocks the repair

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** After a trigger, a trace with lost fragments was `complete` with no span, and a restore skipped it.

**Cause.** Only the last revision carried the loss, and a restore looked only there.

**Fix.** Each revision whose span data is lost records that, also in its copies. A reader repeats any such loss in the last revision. The store marks the losses
that a leader inherits, so that a repair ends them together with their originals.

**Test.** `TestLaterRevisionKeepsStorageLossUntilRepair`, which fails without the fix.

**Cost.** A write decodes each revision's header once more, and searches the manifest of each that is not complete for one string. Not measured.
