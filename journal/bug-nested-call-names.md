# W31: a database child hides an absent callee, and a search domain makes a nested call look like another one

A model that tested the first fix on the real programs, and wrote none of the code, found both.

- **Symptom:** A Redis span below a producer or RPC span with no address resolved that span, so a partial trace was `complete`. An RPC span to `ledger`
  with an HTTP child to `ledger.payments.svc` was `call_unresolved` in a whole trace.
- **Cause:** A child that expects no callee counted as another call only if its parent had an address. Host names were compared exactly.
- **Fix:** A child that expects no callee never resolves its parent. Nor does a child with no address, or a message, if its parent has an address: a lower layer
  knows at least as much of the destination. A name equals the same name with further DNS labels.
- **Test:** Six cases of `TestGapsOfUncountedSpans`.
- **Cost:** A client span with no address, whose only child calls a declared destination, now needs a declaration of its own, by scope or attribute. A lower
  layer that records no address, below one that does, gives `call_unresolved`.
- **Remains:** A nested call with its parent's address, or below a parent with none, passes for a lower layer: both forms have the same spans, and an RPC over
  instrumented HTTP is the usual one. An alias that shares no prefix, such as an IP address, gives `call_unresolved`, which is the lesser fault.
- **Failed attempt:** Taking every nested call for another one made three whole traces of `TestGapsOfUncountedSpans` `incomplete`, among them an RPC over instrumented HTTP.

**Open.** No fix exists: with the same address, and with an alias, a whole and a partial request have equal spans
(`TestWholeAndPartialNestedCallsOfAStockSDKHaveEqualSpans`). test/knownissues has an expected failure for each.
