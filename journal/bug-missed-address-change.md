# H8: a replica that missed the change of its leader's address never caught up

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** The replica stayed `catching up`, and a later `replace` never finished.

**Cause.** It answered to the address in its old configuration, and only an answer makes the leader send the new one.

**Fix.** It also sends to the address in the leader's heartbeat, if that differs.

**Test.** `TestReplicaFollowsALeaderWhoseAddressChangeItMissed`.

**Cost.** Messages to the leader are sent twice while the two addresses differ.

No attempt failed.
