# A48: a client span that only wraps a database call is `call_unresolved`

- **Found by:** A model that tested the [fix of W31](bug-nested-call-names.md) and wrote none of the code.
- **Symptom:** A whole trace is `incomplete` if a client span has no address and only a database call below it.
- **Cause:** Since that fix, a child that expects no callee does not resolve its parent.
- **Fix:** None was attempted. The same spans can be a call whose callee is absent ([open-status-bugs.md](open-status-bugs.md)). A declaration by scope or attribute avoids it.
- **Test:** An expected failure in test/knownissues.
