# H60: a backup reads a large page whole

- **Found by:** The model that fixed H32, by reading.
- **Symptom:** A trace of 60 MB was copied into one page under `--memory-limit=4GB`. Its backup under 128 MB peaked at 227 MB, and at 96 MB without the copy, in one run each.
- **Cause:** A response of the backup holds whole segments, and the coordinator encodes it in memory. By reading, a purge and a repair hold a whole segment or fragment too.
- **Fix:** None was attempted. The page replaces the earlier ones of its trace as a unit, so sending it in parts changes the backup's protocol and format.
- **Test:** An expected failure in test/knownissues.
