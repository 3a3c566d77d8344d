# A9: `trigger_limits` dropped triggers below its rate

- **Found by:** a model that tested the guards and wrote none of the code.
- **Symptom:** With a limit of 20/s, batches of 90 and one of three coordinators down, 58 to 100 of 360 triggers were `limited`. With one shard, 224
  were.
- **Cause:** Between reports, a node assumed that every other node admitted as many as itself, even one that was down or led no shard.
- **Fix:** The estimate follows the node's share of the shard leaders. That still lost 20 of 392 triggers in batches of 98 for a bucket of 100, when chance
  gave one node more than its share. So a trigger that only the estimate refuses now waits for the peers' reports, up to three times.
- **Test:** `TestBurstIsWholeForAnyDistributionOfLeaders`, `TestBurstAboveTheShareOfOneNodeWaitsForTheReportsOfItsPeers`,
  `TestEachDeferredDecisionNeedsATokenThatMayBeLeft`.
- **Cost:** One atomic load and a division for each trigger with a limit. Near the limit, up to 1,024 triggers of a name on each node wait for up to 0.9 s.
  Not measured.
- **Failed attempts:** None. A margin for chance was not built, because the first burst would exceed five seconds of the rate.
