# D42: the size cap expires an unexported late span

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** The span never reached the destination, and the cluster was `healthy`.

**Cause.** Expiry took the export as current once all sealed packs were exported, although the open pack was not.

**Fix.** An expiry keeps the packs of the traces that have an unexported page in the newest two packs.

**Test.** `TestExpiryWaitsForTheExportOfTheOpenPack`, which fails without the fix.

**Cost.** One scan of their tables per expiry.

**Rejected.** Comparing the export position with the end of the log. Under steady traffic the export is always slightly behind, so the last hour of packs would never expire.
