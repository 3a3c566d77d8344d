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

## A failed attempt

The narrowest rule that covers the case was built: an expired host stays a candidate, with no time limit, of the traces with a message. The absent callee of a recorded call is a gap anyway.
It is one more exception in `Host.appendExceptions`, with `RoleConsumer`. Each scenario ran once on the real programs, and the change was discarded.

| Scenario | Current rule | Attempt |
|---|---|---|
| A consumer's host is cut off for 90 s and serves | Partial and `complete` | Lists the host |
| That host is destroyed. Another request with a message follows after 90 s. | Whole and `complete` | Whole and `incomplete`, listing the host |
| The same after 12 minutes, when the registry has archived the host | Whole and `complete` | Whole and `incomplete`, listing the host |

In a fleet that loses hosts without a drain, no trace with a message would be `complete` again. Any time limit restores the first row for a longer partition.

**Proof for every rule.** Let a host fall silent at time T, and a request publish a message at T + D, for any D. In one run the host was destroyed, and the trace is whole. In the other it is cut off and consumes the message,
and the trace is partial. All other processes get the same input in both, so the status is the same, and wrong in one. A lease does not help: it can stop the agent, but not the service, which never blocks on Retrace (P7).

Correcting the traces that are older than the late window when the host returns was not attempted.

**Open.** test/knownissues has an expected failure.
