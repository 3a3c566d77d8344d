# W58: a storm shortens the period of a trace with no record

- **Found by:** The model that fixed W9, with early discards of keys added to the schedules of `TestSimulation`. It was not reproduced on the real programs.
- **Symptom:** An `incomplete` trace with no span omitted a host that had lost the spans, or left with them, over a minute before the trigger.
- **Cause:** The period of a trace with no dated record was the hosts' current watch, which a storm shortens to a minute. The watch says nothing about the age of a request.
- **Fix:** That period always starts 10 minutes before the trigger.
- **Test:** `TestShortWatchDoesNotShortenThePeriodOfATraceWithNoRecord`.
- **Cost:** In a storm such a trace lists as many hosts as at other times.
