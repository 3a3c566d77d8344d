# A1: a ready node answered 404 because it trusted `index/start`

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** After a `recreated` recovery in its absence, or one flipped bit in that file, a node answered 404 for accepted traces.

**Cause.** The index took the number in the file as its position, and never moved below it.

**Fix.** Each read compares the start of the index with that of its catalog. A later start counts as damage and causes a rebuild, as does a start inside a pack.

**Test.** `TestWrongStartFileHidesNoPage`.

**Cost.** One comparison per read; not timed.

**Rejected.** A checksum in the file: it changes the format, and does not detect a recreated shard.
