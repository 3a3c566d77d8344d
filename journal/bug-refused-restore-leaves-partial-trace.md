# W51: a refused restore leaves a part of a trace

- **Found by:** A model that tested the fix of the restore's memory bound and wrote none of the code.
- **Symptom:** The command said that a trace was not restored, but the cluster had it as `collecting`, with 4 of 85 spans.
- **Cause:** A large trace is sent in parts. The 413 for one large revision came after the earlier parts were stored.
- **Fix:** If a later part is above 8 MiB, the command first sends the largest one with a random trace ID. A cluster checks its size, and stores no trace that lacks its first revision.
- **Test:** `TestRestoreStoresNoPartOfATraceWithARefusedRevision`, which fails without the fix.
- **Cost:** That part is sent twice. Not timed. No change of the protocol.
- **Further case:** With unequal limits, the probe could reach another coordinator than the parts, and 3 of 16 traces were stored with 2 of 92 spans. [A41](bug-restore-fails-on-memory-contention.md) has that fix.
