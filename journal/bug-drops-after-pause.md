# D28: a paused hot host keeps dropping spans

- **Found by:** The project's own fault runs.
- **Symptom:** Seen with a plug-in in incident.yaml at 120,000/s. The traces list the host.
- **Cause:** See agent-memory.md.
- **Fix:** None.
- **Not reproduced** in one of the [scaled-down runs](incident-runs-after-fixes.md), with about 13,600 triggers/s on the paused host: 44 unaffected traces lacked a span, and the sampled ones were from the first 0.2 s. The full 120,000/s was not run.
- **Test:** None.
