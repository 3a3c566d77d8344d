# X3: an agent without its saved settings pins late spans unredacted

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** After `cluster-settings.json` was deleted, a late span that arrived before a coordinator answered was stored with its card
number.

**Cause.** Only the provisional pin of a local trigger checked that the settings were known.

**Fix.** The pin table has one gate, `CanRedact`, where it reads the ring. It is also closed if the cluster's redaction does not compile.
Pins then wait as they do for a slow disk.

**Test.** `TestLateSpanWaitsForTheClusterRedaction`.

**Cost.** While such a pin waits, a full ring drops new input instead of overwriting it. One call per read of the ring, not measured.

**The same mistake elsewhere.** An agent that could not save a stronger redaction, as on a full disk, would restart with the weaker one. It
now removes the old file (`TestFailedSaveLeavesNoWeakerRedactionForARestart`).
