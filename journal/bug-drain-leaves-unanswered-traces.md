# D9: a drain left the fleet with unstored spans

- **Found by:** A model that tested the agent and wrote none of the code.
- **Symptom:** With a shard down, a drained agent left, and accepted traces were `complete` without its spans.
- **Cause:** The drain counted pins, but not arrivals or deferred traces, and ignored shards whose feed it lacked.
- **Fix:** It also waits for those traces, and for a current feed of every shard.
- **Test:** `TestDrainWaitsForUnansweredTracesAndForEveryShard`.
- **Cost:** While any shard has no leader, an agent exits after 25 s without leaving.
