# A7: a request that outlasts its host's history is `incomplete`

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A whole trace listed `spans_dropped` or `history_expired` with no fault, and a search counted a span twice.
- **Cause:** The final release deleted the pin, which held the visit's counts. The ring's next summary had the end record but not the records that it counts.
- **Fix:** If a visit is open or the pin has outlived a summary, the final release leaves a provisional pin with the counts and no span, for the late window.
  A later record or trigger continues from it. It is discarded instead if the ring still has the whole trace.
- **Test:** retained_pin_test.go in `agent/buffer`.
- **Cost:** Such pins use up to half of the provisional bytes and an eighth of the slots. Not measured. No format changes.
- **Rejected:** Keeping the pin firm would block a drain after a killed service. Ignoring the counts of a replaced summary would hide real drops.
- **Remains:** The false entry returns past those limits, if the visit runs on for over 10 minutes after its status, or 30 s after a restart of the agent.

**Open.** No fix of that was attempted. The case uses a takeover; the other limits were not tried. test/knownissues has an expected failure.
