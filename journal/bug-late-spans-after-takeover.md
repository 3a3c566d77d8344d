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
- **Rejected:** Spilling every match, because about 1% of untriggered traces would reach the disk, which P5 forbids.

## After a crash

- **Fix:** The cache is a mapping of that file. It replaces the copy on the heap, so the ring keeps its size and an upgrade evicts nothing. Each entry is one aligned word, which a crash cannot tear.
- **Test:** `TestLateSpansOutlastTheRingDuringAnOutageAfterAStormAndACrash`. On the real programs, with 100,000 triggers and SIGKILL, none of 600 late spans was lost.
- **Cost:** Up to 2 MiB of tmpfs beyond `--buffer-size`. An agent that lacks this space keeps the cache on the heap. `BenchmarkFeed/64MB` took 27 to 37 ns per key, and 36 to 39 ns before (three alternating runs on a loaded machine).
- **Remains:** A storm that follows the trigger can displace its key. Late traces then share the provisional cap: 495 of 600 were lost, and all of them listed. Without a leader, a host can tell a watched trace from
  an untriggered one only by an exact key, and P5 forbids spilling the latter. A larger cache would move the limit. Exact keys for a whole late window at 60,000 triggers/s take 180 MB on each host, which P7 forbids for smaller buffers.

**Open.** test/knownissues has an expected failure for displaced keys.
