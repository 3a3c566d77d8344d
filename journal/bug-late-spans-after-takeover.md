# W8 remainder: after a takeover, late spans are lost in a coordinator outage

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** 496 of 600 late spans were overwritten, and listed. Without the takeover all were stored.
- **Cause:** Without a leader, only a key in the volatile key cache gave a late trace a firm pin. The others shared the cap on provisional pins.
- **Fix:** A match in the persistent set of triggers also counts, if its filter is so sparse that under 1 in 100,000 other keys would match. That holds up to about three keys in each cell and generation: some 200,000 keys with a 64 MB buffer, and 800,000 with 1 GB, by calculation.
- **Test:** `TestLateSpansOutlastTheRingDuringAnOutageAfterARestart`.
- **Cost:** Such a false match can reach the spill file while no leader answers. Speed was not measured.
- **Rejected:** A replay of the late window after each start, which would pin and report every stored trace of the host again.
- **Remains:** Above that trigger rate, late traces that the cache has lost still share the provisional cap, and their loss is listed.

**Open.** No fix of that was attempted. With an 8 MB buffer and 100,000 triggers, 496 of 600 late spans were lost, and all were listed. test/knownissues has an expected failure.
