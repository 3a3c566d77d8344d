# D7: a 202 precedes the storage of spans

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A host that was destroyed after the 202 took spans with it.
- **Cause:** Acceptance skipped hosts that were 0.5 s behind, and waited for no host for over 3 s.
- **Fix:** It waits until every host has answered the feed, read its input and delivered its pin. Only 5 s of silence or 10 s of lag excuses a host, or [6 s of lag](bug-lagging-host-fails-all-triggers.md) an unrelated one. After 10 s the outcome is unknown.
- **Test:** acceptance_test.go in `traversal`. The oracle of `TestSimulation` has lost both exemptions.
- **Cost:** One lagging host delays every 202 by its lag, and a dead one by up to 5 s. Spans that wait for memory for 10 s give 503. In one run each, the median of the shards' p99 stayed at 203 ms in smoke.yaml, and rose from 0.5 s to 2 s in smoke-faults.yaml. A storm was not measured.

**Seen once since.** In recorded histories of 10,664 accepted traces, one 202 preceded the storage of a span by 0.3 s. Its host had just resumed from a pause
of 6 s, during a coordinator's partition. 777 requests after pauses alone did not repeat it. A pause with a failed path does, as [D251](bug-acceptance-skips-resumed-host.md).
