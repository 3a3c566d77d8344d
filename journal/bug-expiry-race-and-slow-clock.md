# D29, D48: a trigger at the moment of expiry is `storage_lost`, and a slow clock expires traces early

**Found by.** The project's own journal and manual listed it as a limit. The clock was found by reading.

**Symptom.** Neither was reproduced on running programs.

**Cause.** The leader could load a history between the check for pending triggers and the commit of the expiry. A pack had the leader's time, and expired by the majority's.

**Fix.** An expiry registers its position before the check, and a lookup of an affected trace waits for it. A trigger therefore keeps the whole trace or starts a
new one. Every replica compares its clock with the majority's every 10 s, and a leader adds its lag to the time of a write.

**Test.** `TestExpiryDoesNotOverlapACollection` and `TestLeaderWithSlowClockWritesTheTimeOfTheMajority`, which fail without the fix.

**Cost.** One request between each pair of a shard's replicas per 10 s. Any pending trace delays the expiry of its pack.

**Further cases,** found by models that read or tested the fix, each with a test in expiry_race_test.go that fails without its fix:

| Case | Fix |
|---|---|
| The expiry committed after its proposal had timed out, and a lookup had gone ahead. | The lookups wait until it is applied or the term ends. |
| A commit extended a pack's retention between the plan and the proposal. | The plan is compared with the catalog after the check for pending traces. |
| The index was being rebuilt, so it listed no page of a pending trace. | The expiry waits, unless the index has stalled. |
| The export retained the oldest page of a trace that is triggered again and again, although later pages replace it. | It retains only the pages that it reads. |
| While a collection or the export delayed the expiry, the shard grew past `--max-shard-size` without limit. | Triggers get 429 from two packs above the cap. |
| With a voter down, a leader with a slow clock wrote its own time. | It writes the latest time that the majority can have, with the last known clock of the silent voter. The expiry uses the earliest. |
| While the index was stalled, the expiry removed the packs that it had not reached, whichever traces were pending. | Such a pack waits for the retention of each pending trigger from before the stall or before the pack was due. They expire one at a time, so the index can resume in between. |

The tests of the last two are in early_expiry_test.go. Neither was reproduced on running programs.

**Cost of those two.** Two clocks do not show which one is wrong. If one is fast while a third voter has [never answered](bug-fast-follower-clock-stops-expiry.md), the packs of that time are kept longer by its error, as those of a leader with a fast clock are, and
a shard at its size cap refuses triggers meanwhile. A stall that only the expiry would end can last for two retentions instead of one; `force-recovery` ends it at once.
