# D94: one flipped bit in `backup.json` makes a restore skip a file and succeed

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** One trace was 404, and another `complete` with 1 of 2 spans.
- **Cause:** The manifest had no checksum, and a damaged key `bytes` gave its file the size 0.
- **Fix:** It has a checksum. For those of earlier releases, an unknown key is an error, and a file that is longer than listed counts as damaged.
- **Test:** `TestDamagedManifestIsDetected` flips every bit.
- **Cost:** A new optional field, which earlier releases ignore. Nothing is restored from a manifest with a wrong checksum, unless the operator removes that field.
