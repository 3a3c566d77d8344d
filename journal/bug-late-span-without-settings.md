# X3: an agent without its saved settings pins late spans unredacted

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** After `cluster-settings.json` was deleted, a late span that arrived before a coordinator answered was stored with its card
number.

**Cause.** Only the provisional pin of a local trigger checked that the settings were known.

**Fix.** The pin table has one gate, `CanRedact`, where it reads the ring. It is also closed if the cluster's redaction does not compile.
Pins then wait as they do for a slow disk.

**Test.** `TestLateSpanWaitsForTheClusterRedaction`.

**Cost.** Such a pin delays input to a full ring for up to 5 s. One call per read of the ring, not measured.

**The same mistake elsewhere.** An agent that could not save a stronger redaction, as on a full disk, would restart with the weaker one. It
now removes the old file (`TestFailedSaveLeavesNoWeakerRedactionForARestart`).

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. A suspended pin blocked eviction for ever, so exports hung and held every connection. It now does so for 5 s and then reports what was evicted (`TestSuspendedPinDelaysEvictionOnlyUntilItsTimeout`). Exports wait for free pages for at most 10 s together, and then get 503 (`TestExportsAreRefusedOnceTheRingHasBeenFullForTheTimeout`).

**The same mistake in a takeover,** found by reading. The new process reads the saved settings before the handover, so it lacked a revision that arrived in between. The old
process now sends its revision, and the new one copies no span until it has caught up (`TestSuccessorCopiesNoSpanUnderOlderSettingsThanItsPredecessor`).
