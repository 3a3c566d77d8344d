# A49: a trace that shares its feed key with an overwritten one becomes `incomplete`

- **Found by:** The model that made the [second fix of W54](bug-trigger-before-clock-correction.md), with new seeds of `TestSimulationWithSharedKey`. It was not run on the real programs.
- **Symptom:** A whole trace lists a host as `history_expired`, with `confirmed: false`. That test forces two trace IDs to have one key, and 7 of 10,000 seeds showed it.
- **Cause:** A host keeps only the 40-bit key of an overwritten trace, and the arrival time of its last record.
- **No fix with that state:** A host that has overwritten only the other trace has the same state, and sends the same messages, as one that has also overwritten an older span of this
  trace. Its age does not help, because an overwrite counts however old it is (W4), and a recent one may be a late span (W9). Any rule gives both cases one status, and `complete` would be partial
  in the second. Only whole IDs tell them apart. They have over three times the bits, so hosts would lose history, which gives far more entries of the same kind.
- **Test:** `TestOverwriteOfATraceWithTheSameKeyIsNotListed`, an expected failure in test/knownissues. The simulation's oracle accepts exactly this entry (`isKeyCollision`).
  Its 2,000 default seeds had passed by chance, and each change of the schedules made some fail.
- **Rate:** A host's set keeps only part of each key, so a full one matched 5 in a million other keys in the measurement below. Storms on the real programs had 0 to 5 whole traces with `history_expired` in 1.3 to 3.7 million, with the
  [attempted fix of A125](bug-false-match-of-stored-fingerprint.md). That fits this cause, which was not confirmed for those traces. The fingerprints of stored traces count too: an entry has no spare bit that would exclude them from the lookup of a key.
- **Failed attempt:** Each overwritten trace left a second entry under an independent key, and a match required both. This was built on the real set, with random keys, and was not connected to the agent.
  A set of 6 MiB after 3 million traces had 103 false matches in 20 million lookups without it, and none with it. Its history fell from 1,176,024 traces to 586,456. A set of 1 MiB gave 95 and 0, and 194,908 and 97,626.
  It was not landed: every trace older than a host's history lists that host, and the halved capacity widens D19, for which the same change was taken back for A125.
  The feed also carries only the key, so a host could confirm a match only in a further round.

**Open.**
