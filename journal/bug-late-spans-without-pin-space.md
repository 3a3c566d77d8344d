# W33: without pin space, late spans were ignored

- **Found by:** A model that tested recorded histories and wrote none of the code.
- **Symptom:** With `--spill-size 0` and an outage, 119 of 300 sampled traces stayed `complete` without their late span.
- **Cause:** A trace that got no pin, arrival or deferred entry was forgotten.
- **Fix:** A stored flag makes the agent scan the ring for such traces once the arrivals have space.
- **Test:** `TestArrivalsWithoutAnySpaceAreFoundInTheRing`.
- **Cost:** 4 bytes of the header that were padding. Each pass reads all summaries under the buffer's lock; not measured.

If the ring evicts the summary before the scan, the host has no space left for the trace ID, and a finished trace is not reopened.
