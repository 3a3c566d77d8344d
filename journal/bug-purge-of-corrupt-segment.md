# X19: a purge left search terms in a corrupt segment

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** With one flipped bit in a pack, the purge succeeded and the operation name of the deleted trace remained in that file.

**Cause.** The footer of an invalid segment cannot be rewritten, and the purge skipped it silently.

**Fix.** The purge rewrites a valid footer even if a page is corrupt. `ErasePack` fails for a corrupt header or footer, which makes the replica fetch it again first. It zeroes the segment if an operator has given it up.

**Test.** `TestPurgeRemovesTheTermsOfACorruptSegment`.

**Cost.** A purge waits for the repair. It also removes the still readable pages of a lost, corrupt segment that holds a deleted trace.

**Failed attempt,** found by a model that tested the fix and wrote none of it. Failing for any corrupt byte made every purge of a shard on S3 hang, because S3 has no second copy (`TestS3Damage/PurgeOfSegmentWithACorruptPage`).
