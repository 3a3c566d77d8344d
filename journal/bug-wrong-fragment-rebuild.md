# D1: a rebuild of two fragments wrote wrong bytes with valid checksums

**Found by** two models that tested storage and the operator's tools, and wrote none of the code.

**Symptom.** After `admin remove`, `replace` or a purge, up to all traces of a blob answered 503 `corrupt data`, while the cluster was `healthy`.

**Cause.** `encodeStripe` marked only invalid *data* pieces as absent. The Reed-Solomon library takes every piece that is not empty as a source, so a parity
piece that had not been fetched counted as zeros. The result got new piece checksums, nothing compared it with the original, and the good files became garbage.

**Fix.** `stripeDecoder` passes the library only the chosen sources. It then checks each payload against the checksum of its first write, and tries the
other subsets of valid pieces for those that fail. The pages of the packs say where the payloads are. A rebuild commits only verified data, and also replaces each kept
fragment that differs from it. A leader runs this check over the blobs that others have rebuilt, and the scrub repeats it. A payload that no subset
supplies blocks the rewrite of its blob and counts as degraded until `force-recovery --accept-data-loss`, which marks only that trace `storage_lost`.

**Tests.** `TestDecodeStripeWithEveryCombinationOfAbsentAndWrongPieces` (all codes up to 6+3), `TestRebuildOfAnyTwoFragmentsWritesTheirOriginalBytes`,
`TestWronglyRebuiltFragmentsAreRepairedWithoutARead`, `TestUnrecoverableRebuildCostsOnlyItsTraces`, and `TestFragmentsThatThirdReleaseRebuiltWronglyAreRepaired` with the binary of f6c4e16.

**Cost.** Not timed. A rebuild also reads the pages of the packs that refer to its blob, encodes the parity twice, and fetches all fragments of a blob that was rebuilt before.
It waits while one of those packs is unreadable. Each replica reads every rebuilt blob once. The file `fragments-verified` lists them.

**Rejected.** Finding the payloads by parsing the stripe: a frame has no length, and erased or lost ranges hide the next boundary. Recording the
result in the catalog: f6c4e16 halts at an unknown command, which rules out a rolling upgrade.

**Failed attempt,** found by a model that tested the fix and wrote none of it. The first version blocked every repair of a blob in two cases. It read the rows of commits that a forced recovery had discarded
(`TestRebuildIgnoresTheRowsOfDiscardedCommits`). It also took the erased payload of an expired trace for corruption after an interrupted purge (`TestRebuildIgnoresAnErasedPayloadOfAnExpiredTrace`).

**Second failed attempt,** suspected by a model that read the fix and confirmed by a test. `fragments-verified` was an empty file that ended all further checks. In a rolling upgrade, a leader
of f6c4e16 could then rebuild wrongly, and only the scrub would notice, up to a week later. The file now names the verified generation of each blob. `TestWronglyRebuiltFragmentsAreRepairedWithoutARead`
no longer deletes the file, and fails with the empty one.
