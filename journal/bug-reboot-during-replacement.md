# H7: a reboot during the replacement of a dead node stopped the shard

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** Three of four voters ran on intact disks, and triggers got 503 for over 60 s.

**Cause.** The fourth member ended the pairing. The rebooted replica could then verify its log only against all members, including the dead one.

**Fix.** The leader removes an unreachable outgoing voter before it adds the successor, if the successor runs and all other members hold all data. A removed node deletes its files only once a majority of
the placed replicas answers and each of those holds all data. The pairing counts members only, so it lasts until that removal. It used to end as soon as the successor was placed, even before that node ran.

**Test.** `TestReplicaRebootsWhileADeadNodeIsReplaced` and `TestReplicaRebootsBeforeTheSuccessorOfADeadNodeJoins`.

**Cost.** A node that returns during its replacement no longer votes or serves segments.

**Rejected.** Verifying the log against three of four voters. Raft applies a change of members after its commit, so the silent node may have committed later entries with the rebooted one alone.

**Failed attempt,** found by a model that tested the fix and wrote none of it. A former replica first waited for *every* placed one. While one was down it kept purged spans, and the purge did not say so
(`TestFormerReplicaIsRemovedWhileAPlacedOneIsDown`). A purge now also names each running former replica.
