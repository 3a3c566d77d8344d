# W111: the export left a restored trace `incomplete`

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** A trace above 8 MiB, whose last revision added no span, was `complete` after its restore. Its highest exported revision had `storage_lost`.
- **Cause:** Each part is exported with its part mark. The export compared the last revision with its predecessor, from which the reader had removed the mark, and so sent no status span.
- **Fix:** It compares with the predecessor as it is stored.
- **Test:** `TestExportComparesARestoredPartWithTheStatusThatItSent`.
- **Cost:** One search of a manifest for each exported trace with several revisions. Not measured.
