# H11: the search index makes an idle cluster refuse triggers

**Found by** two models that tested the connectors and the guards, and wrote none of the code.

**How it showed.** With `--memory-limit=128MB` and 1.4 million indexed values, an idle cluster had load 2.77 and refused every trigger.

**Cause.** The index of each open pack is in the heap, which admission counts as collection. Only bytes, rows and time sealed a pack, and the table kept the memory of its terms for the next pack.

**Fix.** The leader seals a pack once its index exceeds a tenth of the limit divided by the shard count. A flush frees the terms. The same steps now give load 0.58 and no refusal.

**Test.** `TestIdleShardWritesALargeIndexToDisk`.

**Cost.** Packs are smaller under a low limit or with many indexed values, so the lists of services cover less time. Speed was not measured. The leader's limit decides, so a follower with a much lower one is not protected.
