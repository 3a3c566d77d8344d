# A48: a client span that only wraps a database call is `call_unresolved`

- **Found by:** A model that tested the [fix of W31](bug-nested-call-names.md) and wrote none of the code.
- **Symptom:** A whole trace is `incomplete` if a client span has no address and only a database call below it.
- **Cause:** Since that fix, a child that expects no callee does not resolve its parent.
- **Failed attempt:** Letting such a child resolve a parent with no address made the partial trace `database call below no address` of `TestGapsOfUncountedSpans` `complete`.
- **Fix:** None exists. `TestWholeAndPartialNestedCallsOfAStockSDKHaveEqualSpans` runs a wrapper and a call whose callee is lost, and their spans are equal. A declaration by scope or attribute avoids it.
- **Test:** An expected failure in test/knownissues.
