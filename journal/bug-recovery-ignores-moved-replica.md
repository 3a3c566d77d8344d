# D3: forced recovery deleted an intact replica that the shard map had moved

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** After two deaths, `add` and `remove`, the recovery recreated a shard whose intact replica still ran. 11 of 200 traces were 404.

**Cause.** The recovery asked only the nodes of the current placement. A group without a leader cannot follow a change of placement.

**Fix.** It asks every running coordinator. A replica outside the placement also names itself in its requests to the placed nodes, so the recovery finds it on a removed coordinator too.

**Test.** `TestForcedRecoveryFindsAReplicaOutsideThePlacement`.

**Cost.** One request per coordinator and group in a recovery; not timed. The report has two optional JSON fields.

**Rejected.** Refusing changes of the members while a shard has no leader: a shard can lose its leader just after the check.
