# D47: a restore that extends a trace does not renew its retention

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** With `--retention=32s`, a trace was 404 about 7 s after a restore had reported it as repaired.
- **Cause:** The restore appended revisions to a trace whose first page was in an old pack, and a trace expires with that page. An expiry could also commit between the import's read and its write.
- **Fix:** The first added page carries copies of the stored revisions, as after a trigger. If they are too large, the old pack is retained. An expiry leaves out the traces of a running import, which waits for an earlier expiry.
- **Test:** `TestAddedRevisionRenewsTheRetentionWithinTheMemoryLimit` and `TestExpiryKeepsATraceThatIsBeingRestored`.
- **Cost:** Such a restore writes the stored spans again. Not measured.
