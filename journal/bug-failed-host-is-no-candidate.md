# W1, W2: a failed host is no candidate

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace was `complete` without the spans of a host that had died, or whose agent knew of a loss.
- **Cause:** Candidates followed from the roles and services that a host had announced before it failed.
- **Fix:** Every exception of a host of the fleet applies to every trace (`feed.Host.appendExceptions`). Stored revisions keep their narrower roles, and so their status.
- **Test:** `TestDeadHostIsListedWhateverItHasAnnounced`, `TestSimulation`.
- **Cost:** Every trace is `incomplete` while any host is down. A first form of the rule lowered `complete` from 72.5% to 27.2% of whole traces, in one run of 85 s on 20 hosts with one crash.
