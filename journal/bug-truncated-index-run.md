# H16: a truncated index file crashed the coordinator

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** SIGBUS in a lookup.

**Cause.** Runs are mapped, and nothing handled a fault in a mapping.

**Fix.** Lookups and merges turn such a fault into a rebuild of the run. They share `CatchMappingFault` with the queue reader.

**Test.** `TestTruncatedRunIsRebuilt`.

**Cost.** One deferred call per batch of lookups; not timed.

No attempt failed.
