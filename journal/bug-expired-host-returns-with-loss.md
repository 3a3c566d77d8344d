# W20: an expired host returns with a loss, and its traces stay `complete`

A model that tested the first fix on the real programs, and wrote none of the code, found the lost buffer. The author of that fix had noted the other two cases.

- **Symptom:** A partial trace stayed `complete` after the return of a host that had lost its buffer. It also did if an election followed the return within seconds,
  or if the trace's first trigger was over 11 minutes old.
- **Cause:** Only the keys of overwritten traces reopened anything, they were held in the leader's memory, and the search selected traces by their first trigger.
- **Fix:** A return adds an *absence* to the shard's record. If the host's coverage has a loss in it, the leader reopens the traces of that time. The absence is removed
  after the search, so a new leader repeats it, with a replay of the feed from the host's old position. A finished revision of an old trace has a search term.
- **Test:** `TestLossOfAnExpiredHostIsListedAfterItsReturn`, and the oracle of `TestSimulation`, which no longer excuses a host that has returned. The search for old traces has no test.
- **Cost:** A host that is down for longer than `--host-expiry` and returns with a loss, as after a slow reboot, makes up to 10 minutes of traces `incomplete`, with one more
  revision each. Not measured. The record has the new fields `absences` and `position`, which earlier releases ignore.
- **Remains:** A host that returns with a new buffer over 10 minutes after its expiry is a new host to the registry.

**Open.** No fix of that was attempted. test/knownissues has an expected failure.
