# A7: a request that outlasts its host's history is `incomplete`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A whole trace listed `spans_dropped` or `history_expired` with no fault, and a search counted a span twice.
- **Cause:** The final release deleted the pin, which held the visit's counts. The ring's next summary had the end record but not the records that it counts.
- **Fix:** If a visit is open or the pin has outlived a summary, the final release leaves a provisional pin with the counts and no span, for the late window.
  A later record or trigger continues from it. It is discarded instead if the ring still has the whole trace.
- **Test:** retained_pin_test.go in `agent/buffer`.
- **Cost:** Such pins use up to half of the provisional bytes and an eighth of the slots. Not measured. No format changes.
- **Rejected:** Keeping the pin firm would block a drain after a killed service. Ignoring the counts of a replaced summary would hide real drops.
- **Limit:** Past those caps, or 10 minutes after the last release, the host has no proof, and the trace is `incomplete`. A killed service never ends its visits, so bounded memory needs both.

## After a restart of the agent

- **Symptom:** The false entry returned 30 s after a restart or a takeover.
- **Cause:** Only the heap said that the pin was retained. The next process took it for the pin of an unanswered trigger, which expires after 30 s.
- **Fix:** Bit 14 of the pin's stored flags marks it, and recovery restores it with a new late window. The buffer's version is unchanged.
- **Test:** `TestCountsOfAReleasedVisitOutlastARestart`, `TestReleasedVisitIsDeliveredAgainAfterARestart`.
