# A46: a late span makes a confirmed eviction unconfirmed

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A stock SDK host had overwritten its only span. After another span arrived on it, `evicted` had `confirmed: false`. The entry and the status stayed.
- **Cause:** The late span may be the exporter's retry of the overwritten one, and the ring keeps only a count of overwritten spans.
- **Fix:** None. Keeping `confirmed` would claim a loss in a trace that a retry has made whole. A proof needs the IDs of overwritten spans, which is a new buffer format.

Two runs, one with a retry and one with a new span, differ only in the span that was overwritten. Keeping `confirmed` for a stock SDK's host was built, and ran once in each on the real programs.
It passed the second. In the first, the retry made the trace whole, and it still had `evicted` with `confirmed: true`. The change was discarded. These alternatives were not built:

| Evidence | Obstacle |
|---|---|
| A digest of span IDs in each summary | It adds bytes and work to every stock span of every request, and changes the layout of the ring's records |
| The late span ended after the eviction | It compares the SDK's clock with the agent's. A fast clock would confirm a loss in a whole trace, which is the worse error. |
| The late span came long after the first | A Collector with a persistent queue retries without a limit |

**Open.** test/knownissues has an expected failure.
