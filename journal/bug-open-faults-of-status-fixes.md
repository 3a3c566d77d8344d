# Faults in and near the fixes of the status

**Found by** a model that tested the fixes and wrote none of them. Each has a fix and a test, in this order:
[1](bug-lagging-host-fails-all-triggers.md), [2](bug-nested-call-names.md), [3](bug-expired-host-returns-with-loss.md), [4](bug-edge-trace-lists-wrapped-host.md),
[5](bug-nested-call-names.md), [6](bug-late-record-lists-healthy-hosts.md).

| Symptom | Cause, from reading | Origin |
|---|---|---|
| An unrelated host that lags 8.5 s makes all triggers 503. | Acceptance waits 10 s, and requesters 7.5 or 8 s. | Fix of D7 |
| A database child hides an absent callee. | `isOtherCall` requires an address of the parent. | Rest of W31 |
| A partial trace stays `complete` after an expired host returns with no buffer (one run). | Only replayed overwrites reopen traces. | Also in f6c4e16 |
| A whole edge trace lists a busy host as `history_expired`. | Its period of 10 minutes exceeds that host's fingerprints. | Fix of W10 |
| A whole trace with nested client spans is `call_unresolved`. | Host names are compared exactly. | Fix of W31 |
| Healthy hosts are `unreachable` until the next revision. | A record arrives too near the deadline to be verified. | Fix of W11 |
