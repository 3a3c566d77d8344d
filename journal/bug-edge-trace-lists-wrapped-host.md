# W10: a whole edge trace lists a busy host

A model that tested the first fix on the real programs, and wrote none of the code, found it.

- **Symptom:** With no fault, a trace with an `edge_services` entry listed every host with under 10 minutes of history as `history_expired`.
- **Cause:** Its period starts 10 minutes early, for earlier attempts of the outside caller, and every host had to cover all of it.
- **Fix:** An earlier attempt entered through an edge service, so the hosts of those services prove that there was none. The history of any other host that answers
  need only reach the oldest record. Faults still count for the whole period, because lost input may have come from a service that was never announced.
- **Test:** `TestEdgeRequestNeedsEarlierHistoryOnlyOfEdgeHosts`.
- **Cost:** One more cached list of exceptions. Not measured.
- **Remains:** The host of an edge service with under 10 minutes of history is still listed. It cannot prove that it has not forgotten an attempt.

- **Failed attempt:** Exempting the hosts of edge services too. The whole trace became `complete` on the real programs, but so did a simulated one whose first attempt had been
  on such a host 28 s earlier. Once that host's history has wrapped, its state is the same with and without the attempt, so no rule can tell the two apart.

**Open.** It is the lesser fault. test/knownissues has an expected failure.
