# A252: a whole trace has a confirmed `pin_capacity`

- **Found by:** A model that tested the core and wrote none of the code.
- **Symptom:** An agent with `--spill-size 0` got more late spans in an outage than it could pin. The ring kept them and they were stored later, but 334 of 1,393 whole traces still listed the loss.
- **Cause:** Only a pin with every span of the host cleared the entry. The new pin lacked the first span, which had been stored and had left the ring.
- **Fix:** The leader keeps the count of spans that the host had delivered before the omission, or reads it from the last revision without the entry. A pin that holds all later spans clears the entry.
  The script then found no such trace in three runs.
- **Test:** `TestPinCapacityIsClearedOnlyIfEachEvictedSpanWasDelivered`.
- **Cost:** A load decodes earlier manifests of a trace that has the entry. One more pointer for each trace.
- **Limit:** By reading, the entry stays if the host's summary was replaced, because the counts of two summaries prove nothing. The run that was traced had no such case in its sample.

## Open remainder

- **Found by:** A model that tested the fixes of the core and wrote none of the code.
- **Symptom:** With repeated late spans in outages, ring wraps and elections, whole traces still confirm the loss: up to 100 of 1,000 in the tester's runs. Two further runs had
  at most 120 and 85 before the fix of W280, and two had at most 79 and 78 after it.
- **Cause:** Not traced. By reading, one pin must hold every span since the first omission, so spans that several pins deliver in turn would not clear the entry.
- **Partial fix:** The loss is no longer confirmed once a later pin may have held an omitted span. With the script's seed 4, 178 of 316 whole traces listed it before, and the one that was printed confirmed it.
  Afterwards 151 of 384 listed it, and none confirmed it. Seeds 2 and 3 no longer show the bug. `TestPinCapacityIsNotConfirmedAfterALaterPinHeldAnOmittedSpan` has the case.
- **State:** The entry stays, with `gap: suspected`. To clear it, a report must say which spans a pin omitted. No span is lost.
- **Expected failure:** `test/knownissues/testdata/pin_capacity_after_wrap.py`.
