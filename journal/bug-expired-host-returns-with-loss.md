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

## Second fix: a return after over 10 minutes

- **Cause:** The registry archives a host 10 minutes after its expiry, and it then returned as a new host, whose buffer had replaced none. An election just after the return of
  any archived host also lost the absence, because the record did not say whether a former host had been checked.
- **Fix:** A coordinator compares the announced incarnation with the archived one. The announcement carries the result, so the replicated state machine is unchanged.
  A new leader adds an absence for each expired former host that is registered again and still marked `absent`.
- **Test:** `TestArchivedHostThatReturnsWithANewBufferIsReincarnated`, `TestLostBufferIsListedAfterTheReturnOfAnArchivedHost`.
- **Cost:** A new machine with the name of an expired host makes up to 10 minutes of traces `incomplete`, however long ago that expired. Draining or decommissioning the old one avoids it.
  The record has the optional field `absent`. Not measured.
- **Limit:** The registry archives 1,000 hosts, and a shard remembers 1,024 departures.
