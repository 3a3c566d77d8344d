# W8 remainder: after a takeover, late spans are lost in a coordinator outage

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** 496 of 600 late spans were overwritten, and listed. Without the takeover all were stored.
- **Cause:** Without a leader, only a key in the volatile key cache gave a late trace a firm pin. The others shared the cap on provisional pins.
- **Fix:** A match in the persistent set of triggers also counts, if its filter is so sparse that under 1 in 100,000 other keys would match. That holds up to about three keys in each cell and generation: some 200,000 keys with a 64 MB buffer, and 800,000 with 1 GB, by calculation.
- **Test:** `TestLateSpansOutlastTheRingDuringAnOutageAfterARestart`.
- **Cost:** Such a false match can reach the spill file while no leader answers. Speed was not measured.
- **Rejected:** A replay of the late window after each start, which would pin and report every stored trace of the host again.

## Above that rate

- **Symptom:** With an 8 MB buffer, 100,000 triggers and a takeover, 496 of 600 late spans were lost, and listed.
- **Fix:** An agent that hands over or exits saves its key cache in the buffer directory, and the next process reads it.
- **Test:** `TestLateSpansOutlastTheRingDuringAnOutageAfterAStormAndARestart`.
- **Cost:** The pause of a takeover includes a write and a read of up to 2 MiB in tmpfs. Not measured.
- **Rejected:** A mapped cache, which would also survive a crash. It would take 3% of the budget from the ring, and the upgrade would evict those spans. Spilling every match, because about 1% of untriggered traces would reach the disk, which P5 forbids.
- **Remains:** After a crash, or for a key that later ones have displaced from the cache, late traces share the provisional cap. Their loss is listed.

**Open.** test/knownissues has an expected failure.
