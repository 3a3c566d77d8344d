# H15: one flipped bit in the spill file crashed the agent

- **Found by:** A model that tested the agent and wrote none of the code.
- **Symptom:** A panic, after which the next process discarded the ring.
- **Cause:** The arena panicked on a wrong checksum, and recovery failed as a whole.
- **Fix:** A pin drops only its damaged blocks and reports `pin_capacity`. A damaged state record costs that pin, and its trace is reported again from the ring.
- **Test:** `TestDamagedSpilledBlockCostsOnlyItsSpans`, `TestTraceWithDamagedPinStateIsReportedAgain`.
- **Cost:** Freeing a spilled string of several extents verifies them. Not measured. If the trace of a damaged state record is unknown, earlier requests list `buffer_lost`.

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. A pin dropped damaged blocks whose spans the ring still held. It is now rebuilt if the ring has all its spans (`TestDamagedPinIsRebuiltFromTheRing`). If the ring has only some, the pin copies those again (`TestDamagedPinCopiesTheSpansThatTheRingStillHas`). It does not know which spans the damaged blocks had, so it then counts its distinct span IDs, and lists `pin_capacity` unless they equal the spans that arrived (`TestDamagedPinReportsALossOnlyIfItLacksASpan`). That decodes the pin once. The count proves nothing if a span was resent, if released spans have left the ring, or above 131,072 spans, so such a pin keeps the entry.
