# W8: late spans were overwritten silently during an outage

- **Found by:** A model that tested statuses and wrote none of the code.
- **Symptom:** 409 of 600 traces stayed `complete` without their late span.
- **Cause:** An arrival had only a capped provisional pin, and the leader took the report of the overwrite as covered.
- **Fix:** An arrival whose key the exact cache has gets a firm pin. Any other stays until a committed pin answers for it, and reports an overwrite even if the set of overwritten traces has expired it.
- **Test:** `TestLateSpansOutlastTheRingDuringAnOutage`, `TestArrivalReportsItsLossAfterTheOverwrittenSetHasExpiredIt`.
- **Cost:** Late spans may use the spill file during an outage. Speed was not measured.
