# H30: an export outage gives reads 429

**Found by** a model that tested the clients and connectors and wrote none of the code.

**Symptom.** With a limit of 128 MB and six shards, each read of a one-span trace got 429 while the destination answered 503.

**Cause.** Waiting requests kept their reservations. Each shard also held the traces that it had read, which counted as collection and
shrank the share of reads.

**Fix.** The export's reservations share a quarter of the limit and never take the sixteenth that remains for reads. One shard for each 64
MiB of the limit, and at least two, may read at a time.

**Test.** `TestStalledExportLeavesMemoryForReads`.

**Cost.** Less export concurrency under a small limit, where two stopped shards can delay the others. Not measured.
