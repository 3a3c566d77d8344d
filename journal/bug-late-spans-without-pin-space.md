# W33: without pin space, late spans were ignored

- **Found by:** A model that tested recorded histories and wrote none of the code.
- **Symptom:** With `--spill-size 0` and an outage, 119 of 300 sampled traces stayed `complete` without their late span.
- **Cause:** A trace that got no pin, arrival or deferred entry was forgotten.
- **Fix:** A stored flag makes the agent scan the ring for such traces once the arrivals have space.
- **Test:** `TestArrivalsWithoutAnySpaceAreFoundInTheRing`.
- **Cost:** 4 bytes of the header that were padding. Each pass reads all summaries under the buffer's lock; not measured.

If the ring has evicted a summary before the scan ends, the host knows only its fingerprint. It then moves its feed position back, the leaders replay
the late window, and the overwrites in the acks reopen their traces. `TestReplayReportsAnOverwrittenArrivalThatHadNoSpace` and
`TestHostThatRewindsItsPositionGetsOneReplay` show the two sides. That replay reports each stored trace that the host still holds again, without data.
A trace whose fingerprint has expired too stays unreported.
With a wrap of the ring in the outage, 250 of 300 sampled traces lacked their late span. Of those, 119 were `complete` before this fix and none after it, in one run each.
