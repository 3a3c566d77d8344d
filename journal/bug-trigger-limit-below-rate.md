# A9: `trigger_limits` dropped triggers below its rate

- **Found by:** a model that tested the guards and wrote none of the code.
- **Symptom:** With a limit of 20/s, batches of 90 and one of three coordinators down, 58 to 100 of 360 triggers were `limited`. With one shard, 224
  were.
- **Cause:** Between reports, a node assumed that every other node admitted as many as itself, even one that was down or led no shard.
- **Fix:** The estimate follows the node's share of the shard leaders. The fix is partial: a batch that nearly empties the bucket within 250 ms still
  loses a few triggers if chance gives one node more than its share.
- **Test:** `TestBurstIsWholeForAnyDistributionOfLeaders`.
- **Cost:** One atomic load and a division for each trigger with a limit. Not measured.
- **Failed attempts:** None. A margin for chance was not built, because the first burst would exceed five seconds of the rate. An exact bucket needs a
  call to a second node for each trigger (admission.md).
