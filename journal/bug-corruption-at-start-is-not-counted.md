# A221: corruption that a start finds raises no alert

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** Bytes of an open pack were flipped while its coordinator was stopped. It repaired them, but `corrupt_bytes_total` stayed zero and nothing was logged.
- **Cause:** The scan at the start took every invalid range for a write that the replica had missed.
- **Fix:** Such a write leaves zeros in a sector or ends the file early. An invalid segment with neither is counted and logged.
- **Test:** `TestStartCountsCorruptionButNoInterruptedWrite`.
- **Cost:** The start reads the invalid ranges again.
- **Limit:** Corruption that zeroes a sector of an open pack looks like a power loss, so it is repaired without a report.
