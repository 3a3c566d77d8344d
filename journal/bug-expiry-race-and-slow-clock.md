# D29: a trigger at the moment of expiry is `storage_lost`, and a slow clock expires traces early

**Found by.** The project's own journal and manual listed it as a limit. The clock was found by reading.

**Symptom.** Neither was reproduced on running programs.

**Cause.** The leader could load a history between the check for pending triggers and the commit of the expiry. A pack had the leader's time, and expired by the majority's.

**Fix.** An expiry registers its position before the check, and a lookup of an affected trace waits for it. A trigger therefore keeps the whole trace or starts a
new one. Every replica compares its clock with the majority's every 10 s, and a leader adds its lag to the time of a write.

**Test.** `TestExpiryDoesNotOverlapACollection` and `TestLeaderWithSlowClockWritesTheTimeOfTheMajority`, which fail without the fix.

**Cost.** One request between each pair of a shard's replicas per 10 s. Any pending trace delays the expiry of its pack.

**What remains.** An expiry that commits after its proposal has timed out can still give `storage_lost`. With one of three voters down, the majority's time is the slower clock.
