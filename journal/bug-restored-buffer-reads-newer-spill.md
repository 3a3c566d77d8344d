# W76: a restored buffer stores another trace's spans

- **Found by:** A model that tested the agent's fixes and wrote none of the code.
- **Symptom:** After the buffer directory was restored in place from an older copy, a trace had spans of another trace ID.
- **Cause:** A buffer whose metadata has changed keeps its content, so that `chmod` loses no pin. Its pins then referred to extents of the spill file that a later pin had reused. An extent's
  checksum does not name its owner, and the write marker detects only an older spill file.
- **Fix:** Such a recovery decodes each block before it claims it. A block of another size or trace counts as damaged. So does a state record that does not decode, repeats a trace, or is ahead of the ring.
- **Test:** `TestRestoredBufferTakesNoBlocksOfOtherTracesFromANewerSpillFile`. The checks of state records have no test of their own.
- **Remains:** The pin cannot tell a reused block, whose spans were stored, from a damaged one. So a whole trace can list `pin_capacity` as confirmed.
- **Cost:** That recovery reads all pinned data twice and decodes it once. Not measured. An ordinary restart or takeover does not.

**Open.** No fix of that was attempted. test/knownissues has an expected failure.
