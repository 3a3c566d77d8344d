# X9: a purge left spans in the fragments of a lost pack

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** After a lost pack, a forced recovery and a restore, `delete --purge` said that no copy remained. Three fragment files still held the span.

**Cause.** A purge found payloads only through their pages, and those pages were lost.

**Fix.** A purge also erases every stripe to which no page refers, in the blobs to which a pack with a loss may refer. It records them as lost, so a
segment that returns later gives `storage_lost` and no read error.

**Test.** `TestPurgeErasesTheSpanDataOfLostSegments`.

**Cost.** Not timed. Until a pack with a loss expires, each purge reads the pages that the same leader wrote from there on. No attempt failed.
