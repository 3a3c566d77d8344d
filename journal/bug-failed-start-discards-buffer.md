# D35: a start that failed on `--buffer-size` destroyed the buffer

- **Found by:** A model that tested recorded histories and wrote none of the code.
- **Symptom:** The next start with the old size had no spans.
- **Cause:** The files were truncated before the check of free space.
- **Fix:** The check comes first, and counts the space of the old file.
- **Test:** `TestSizeThatDoesNotFitLeavesTheBufferIntact`.
- **Cost:** None known.
