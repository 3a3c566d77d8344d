# X62: one wrong clock ends a deletion, and the trace is stored again

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** A leader's clock was 26 h ahead for a minute, or 26 h behind during a deletion. A restore or a trigger then stored the deleted and purged trace again, within the 24 hours.
- **Cause:** Retention used the time of a majority, but tombstones were dated and dropped by the leader's own clock.
- **Fix:** A deletion has the same time as a pack. A tombstone is dropped by the time that the clocks of a majority have reached.
- **Tests:** `TestFastClockOfTheLeaderEndsNoDeletion`, `TestLeaderWithSlowClockDatesADeletionByTheMajority`. Three tests that stood for the passing of 48 hours
  by advancing the leader's clock now advance the majority's time too. A tester found that nothing then checked that a tombstone is ever dropped; `TestPurgeDropsATombstoneThatIsOldByEveryClock` does.
- **Cost:** One request to each replica per shard and minute. A deletion by a leader whose clock is ahead lasts longer by that difference.
