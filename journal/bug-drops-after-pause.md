# D28: a paused hot host keeps dropping spans

- **Found by:** The project's own fault runs.
- **Symptom:** Seen with a plug-in in incident.yaml at 120,000/s. The traces list the host.
- **Cause:** See agent-memory.md.
- **Fix:** None. No new attempt was made.
- **Test:** None.
