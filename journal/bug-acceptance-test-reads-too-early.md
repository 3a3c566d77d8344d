# Test fault: an acceptance test took a late answer for a loss

A model found it in a run of the suite at a load average of over 250.

- **Symptom:** In `TestAcceptedTraceKeepsSpansThatHostsHeld`, 9 and 30 of 102 traces lacked the span of the paused agent, which they listed as `unreachable`.
- **Cause:** The pause had exceeded 10 s, so the traces had a status before the agent's answer added a revision. The test read that first status. With a pause 8 s longer it failed in 4 of 4 cases.
- **Fix:** The test waits while a partial trace lists an `unreachable` host. With the longer pause it passed 4 of 4 with every span, so nothing was lost.
