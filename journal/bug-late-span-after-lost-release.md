# W140: a host that misses a release does not list a late span that it loses

- **Found by:** A model that tested the fixes of [W27](bug-unreferenced-stock-span.md) on the real programs and wrote none of the code.
- **Symptom:** A host was cut off during a storm, got late spans, and lost its buffer. 53 of 772 traces stayed `complete` without the span.
- **Cause:** Those traces still had their firm pin, so the record did not count as late, and never entered the list of undelivered late spans.
- **Fix:** A record for a pin that a leader may know enters that list until the next request or release. A restart with the buffer continues the list.
- **Test:** `TestLateSpanOfATraceWhoseReleaseWasLostIsReported`.
- **Cost:** One map access for each record of a requested pin. The file is also written while such a pin has had no answer for 1 s. Not measured.
- **Limit:** These entries are added only while the list is less than half full, so that a storm leaves space for the other late spans.
