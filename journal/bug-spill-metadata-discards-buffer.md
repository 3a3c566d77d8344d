# D8: SIGKILL during a spill, or chown, discarded the buffer

- **Found by:** A model that tested the agent and wrote none of the code.
- **Symptom:** After the restart, every accepted pin and the ring were gone.
- **Cause:** A spill file whose change time was 250 ms after the last recorded use was truncated, and one unreadable pin then failed the whole recovery.
- **Fix:** The spill log records a hash of its last written unit, which identifies an outdated file by content. A buffer file with a later change time keeps its content in a new incarnation.
- **Test:** `TestChangedFileMetadataKeepsSpansAndPins`, `TestLostOrOutdatedSpillFileCostsOnlySpilledSpans`.
- **Cost:** 16 bytes that were padding. After `chown` of the buffer file, earlier requests keep their spans but list `buffer_lost`, because metadata cannot tell that from a restored directory.

Relying on the checksums of extents alone was rejected: an older copy has valid extents of other traces at the same references.
