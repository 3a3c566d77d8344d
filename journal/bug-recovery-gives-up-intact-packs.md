# D37: forced recovery during `replace` gave up packs that a running replica held

**Found by** a model that tested storage and the operator's tools and wrote none of the code.

**Symptom.** A second disk died while a new replica was copying. After the recovery, 52 to 62 of 120 traces were lost.

**Cause.** The recovery may choose the log of the new replica. The store then asked only the members of the new group for copies.

**Fix.** A repair and `FindLosses` ask every running coordinator for segments that no member holds. A former replica keeps its files until the placed ones hold all data.

**Test.** `TestSegmentsOnAReplicaOutsideTheGroupAreNotLost`.

**Cost.** One request per coordinator in each round of repair that finds no copy in the group.

No attempt failed.
