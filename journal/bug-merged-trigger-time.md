# A146: after a restore, a read has the later time of a repeated trigger

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** After a restore had merged two histories with a trigger of one name and node, a read had the later time and search the earlier.

**Cause.** A read kept the entry of the first revision, and a restore appends older revisions.

**Fix.** A read keeps the earliest time. The restore itself was not repeated.

**Test.** `TestRepeatedTriggerHasItsEarliestTime`. **Cost.** Not measured.
