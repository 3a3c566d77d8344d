# A46: a late span makes a confirmed eviction unconfirmed

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A stock SDK host had overwritten its only span. After another span arrived on it, `evicted` had `confirmed: false`. The entry and the status stayed.
- **Cause:** The late span may be the exporter's retry of the overwritten one, and the ring keeps only a count of overwritten spans.
- **Fix:** None. Keeping `confirmed` would claim a loss in a trace that a retry has made whole. A proof needs the IDs of overwritten spans, which is a new buffer format.

**Open.** No fix was built. test/knownissues has an expected failure.
