# A160: a default port makes a whole trace `call_unresolved`

- **Found by:** A model that tested the fix of [A102](bug-declared-default-port.md), which caused it, and wrote none of the code.
- **Symptom:** A client span for `http://ledger/pay` with a nested client span for `ledger:8080` had no callee.
- **Cause:** The outer span got port 80, so `isOtherCall` took the inner span for another call.
- **Fix:** The port that is derived from the URL is ignored for an outer span whose inner one states a port.
- **Test:** `TestCallPortOmitsTheDefaultPortOfTheURL`.
- **Cost:** An outer span with a default port is resolved by a nested call that states any port of the same host, which belongs to [W31](bug-nested-call-names.md).
- **Regression:** Found by a model that tested the clients and wrote none of the code. The inner span lost its default port too, so `https://ledger/token` resolved
  `http://ledger:8080`, and a partial trace was `complete`. An inner span that states no port now has that of its URL (`TestNestedCallIsALowerLayerOnlyIfItsPortFits`).
