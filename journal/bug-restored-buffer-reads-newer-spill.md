# W76: a restored buffer stores another trace's spans

- **Found by:** A model that tested the agent's fixes and wrote none of the code.
- **Symptom:** After the buffer directory was restored in place from an older copy, a trace had spans of another trace ID.
- **Cause:** A buffer whose metadata has changed keeps its content, so that `chmod` loses no pin. Its pins then referred to extents of the spill file that a later pin had reused. An extent's
  checksum does not name its owner, and the write marker detects only an older spill file.
- **Fix:** Such a recovery decodes each block before it claims it. A block of another size or trace counts as damaged. So does a state record that does not decode, repeats a trace, or is ahead of the ring.
- **Test:** `TestRestoredBufferTakesNoBlocksOfOtherTracesFromANewerSpillFile`. The checks of state records have no test of their own.
- **Cost:** That recovery reads all pinned data twice and decodes it once. Not measured. An ordinary restart or takeover does not.

## A whole trace had a confirmed loss

- **Cause:** The pin reported such a block as `pin_capacity`, which is always confirmed. But it cannot tell a damaged block from a reused one, whose spans were stored.
- **Fix:** That recovery reports the block as overwritten, which is an unconfirmed `history_expired`. The same test checks the flag.
- **Cost:** True damage that coincides with a restore or a `chmod` is unconfirmed too.
