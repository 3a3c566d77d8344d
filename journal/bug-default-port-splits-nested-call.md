# A160: a default port makes a whole trace `call_unresolved`

- **Found by:** A model that tested the fix of [A102](bug-declared-default-port.md), which caused it, and wrote none of the code.
- **Symptom:** A client span for `http://ledger/pay` with a nested client span for `ledger:8080` had no callee.
- **Cause:** The outer span got port 80, so `isOtherCall` took the inner span for another call.
- **Fix:** The port that is derived from the URL only serves the match with declarations.
- **Test:** `TestCallPortOmitsTheDefaultPortOfTheURL`.
- **Cost:** None.
