# W26: an expired host still serves

It was a known limit, which a model that wrote none of the code reproduced on the real programs.

- **Symptom:** Traces without its spans are `complete` while it is cut off.
- **Cause:** No timeout tells a cut-off host from a destroyed one.
- **Fix:** None. Keeping it for the late window equals a `--host-expiry` of 11 minutes: the limit moves, and each destroyed host marks all traces for that long. Its return corrects the traces of the late window.

## Second attempt

- **Fixed:** the return now corrects the late window after every kind of loss, however long the host was away, and across an election (bug-expired-host-returns-with-loss.md).
- **Not fixable:** While the host is cut off, the coordinators receive exactly the same messages as after its destruction, and no stored record need refer
  to it: a broker does not name its subscribers. Any rule therefore gives both cases one status. `incomplete` for both is `--host-expiry` set to infinity, under
  which one destroyed host marks every trace until an operator decommissions it. An operator can already choose that.

**Open.** test/knownissues has an expected failure.
