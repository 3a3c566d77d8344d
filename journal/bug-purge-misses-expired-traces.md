# X15: erasing a customer misses expired traces that are still on disk

**Found by.** The project's own journal and manual listed it as a limit.

**Symptom.** The late spans of an expired trace stayed in a later pack, and its first spans in a blob that later packs use. No filter finds them.

**Cause.** A purge erased only traces with a tombstone.

**Fix.** A requested purge also erases each page whose predecessor has expired, and the stripes of the two oldest blobs to which no page refers.

**Test.** `TestPurgeRemovesWhatExpiredTracesHaveLeft`, which fails without the fix.

**Cost.** Such a purge reads the pages of the oldest pack and of all restored or re-triggered old traces, and may rewrite the oldest blobs. Not measured.

**What remains.** The cause of the one failure of `PurgeRemovesEveryCopy` in deletion-and-backup.md was not examined further.
