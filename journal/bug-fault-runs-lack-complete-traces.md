# V7: fault runs had almost no complete trace

**Found by** a model that reviewed the project's checks and wrote none of the code.

**Symptom.** Seed 9106 of `random-faults.yaml` had no `complete` trace among 175,813, so it could not have shown a silently partial one.

**Cause.** Its faults overlap, and every trace is `incomplete` while any host is unverified.

**Fix.** `scenarios/spaced-faults.yaml` has nine faults with a quiet period after each. With seed 1, 75.0% of 79,679 requests were `complete`,
including all in the 5 s after the start of a coordinator's restart or partition, and of an agent's pause, partition, upgrade or retirement. There was no violation.

**Test.** The scenario. `test/promises` already fails a record that has no complete trace. **Cost.** None for the product.
