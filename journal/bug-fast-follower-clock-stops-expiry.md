# A110: a follower's fast clock stopped the expiry after the other follower had been down

- **Found by:** A model that tested the storage fixes and wrote none of the code.
- **Symptom:** One follower's clock was a day ahead while the other follower restarted. No pack expired afterwards, and at the size cap 71 of 125 triggers got 429.
- **Cause:** The fix of D29 took a silent voter's clock for the fastest, so the leader wrote the faster of the two other clocks into its pack.
- **Fix:** A silent voter counts with its last answer plus the monotonic time since then. One wrong clock of three is then outvoted, whether it is fast or slow. The expiry still uses only current answers.
  The tester showed the same refusals after a restart of the leader, which then had no reading. A replica that lacks one now takes it from its peers.
- **Test:** `TestOneFastClockIsNotTheTimeOfTheMajorityWhileAVoterIsDown`. `TestNewProcessTakesTheClockOfASilentVoterFromAPeer`. The test of the slow leader is unchanged.
- **Cost:** One new request between replicas, which an earlier release leaves unanswered. A replica compares clocks every second until each voter has answered once. If the leader's wall clock and monotonic clock both stop, as in a paused virtual machine, while a voter is down,
  the packs that it writes until its clock is set expire earlier by that pause.
- **Remains:** If all voters were down at once and one has not returned, none has a reading of it, and the leader still writes the faster clock. Two clocks do not show which one is wrong,
  and a reading on disk does not either, because no monotonic clock spans a reboot. Trusting the slower one would expire traces early.
- **Rejected:** Lowering a pack's time once all voters answer. A trigger in between relies on that time and makes no copy of its trace, which would then expire early. It also needs a new catalog command.
- **Failed attempt:** A voter of which no replica has a reading counted as the slowest clock. The expected failure then passed. But with the leader's clock a day behind, and the same restart, the time for its packs was
  24 hours behind, where it had been exact. Those packs would expire a day early once that clock is set. `TestLeaderWithSlowClockWritesTheTimeOfTheMajorityWhileAVoterIsDown` also timed out in 2 of 3 runs. It was not landed, because it trades late expiry for lost traces.
- **No fix with one time for each pack:** After an outage of 1 hour, one clock is a day fast. After an outage of 25 hours, the other is a day slow. Both replicas have the same disks, clocks and messages in the two cases, so they write the same time.
  The later one expires late in the first case, and the earlier one expires early in the second.
- **Not attempted:** A pack could record each voter's own clock, and expire once a majority has advanced by the retention. That needs a new version of the catalog.

**Open** in that case. `TestFastClockAfterARestartOfAllVoters` is an expected failure.
