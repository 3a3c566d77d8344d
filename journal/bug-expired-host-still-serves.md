# W26: an expired host still serves

It was a known limit, which a model that wrote none of the code reproduced on the real programs.

- **Symptom:** Traces without its spans are `complete` while it is cut off.
- **Cause:** No timeout tells a cut-off host from a destroyed one.
- **Fix:** None. Keeping it for the late window equals a `--host-expiry` of 11 minutes: the limit moves, and each destroyed host marks all traces for that long. Its return corrects the traces of the late window.
