# X19: a purge left search terms in a corrupt segment

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** With one flipped bit in a pack, the purge succeeded and the operation name of the deleted trace remained in that file.

**Cause.** The footer of an invalid segment cannot be rewritten, and the purge skipped it silently.

**Fix.** `ErasePack` fails for such a segment, which makes the replica fetch it again first. It zeroes the segment if an operator has given it up.

**Test.** `TestPurgeRemovesTheTermsOfACorruptSegment`.

**Cost.** A purge waits for the repair. It also removes the still readable pages of a lost, corrupt segment that holds a deleted trace.

No attempt failed.
