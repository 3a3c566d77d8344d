# W28: traces of large runs omitted a host

- **Found by:** The project's own fault runs.
- **Symptom:** 1 and 21 traces in fleet runs, and 1 in incident.yaml.
- **Cause:** Unknown.
- **Fix:** None of its own. Every registered host is now a candidate of every trace.
- **Not reproduced** in the [scaled-down runs](incident-runs-after-fixes.md) on 24 hosts. `retrace-sim run scenarios/incident.yaml`, which reported it as `unlisted_host`, was not run at full size. It has no expected failure.
