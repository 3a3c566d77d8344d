# D28: a paused hot host keeps dropping spans

- **Found by:** The project's own fault runs.
- **Symptom:** Seen with a plug-in in incident.yaml at 120,000/s. The traces list the host. At 60,000/s the host dropped 4,796 more records in 6 of 9 runs after the
  correctness fixes, and in none of 9 at f6c4e16. About 925 traces that no fault affected then lacked spans, instead of 105.
  In 4 of 6 runs with a drain of 42 s, about 330 pins were also left at its end, and none after 90 s. That is not explained either.
- **Cause:** The pause fills the exporter's queue (agent-memory.md). Why more is dropped after the fixes is not known.
- **Fix:** None was attempted. [Scaled-down runs](incident-runs-after-fixes.md) did not show a difference between the versions.
- **Test:** An expected failure in test/knownissues, on 24 hosts. Two runs had 52 and 1,053 such traces, and one with a pause of 1 s had none. The sampled ones
  were from 0.2 s after the pause, so it does not show drops long after it. The full 120,000/s was not run again.
