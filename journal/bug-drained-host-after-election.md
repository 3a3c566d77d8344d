# A291: a deferred trace lists a drained host after an election

In `fleet-brief.yaml` on 9 coordinators, 286,314 whole traces (7.9%) were `incomplete`, with `gap: none`. All were in six shards, of the two coordinators that gave up shards during the run.

- **Symptom:** A deferred trace lists a host as `unreachable` that retired in order before the trace's grant, and had none of its spans.
- **Cause:** A drained host is excused by its answer to the deferred key. Only the leader's memory has those answers, so a new leader requires an answer to the grant, which that host cannot give.
- **Fix:** None yet. The departure could commit the position up to which the host had answered with no pin and no overwrite left.

**Open.** test/knownissues has an expected failure.
