# A147: `RetraceReplicaBehind` fires at the first scrape of a new replica

**Found by** a model that tested the settings and read interfaces and wrote none of the code, by reading.

**Cause.** `min_over_time` over 30 minutes also has a value for a series with one sample.

**Fix.** The rule uses `for: 30m`.

**Test.** deploy/prometheus/alerts_test.yaml. **Cost.** None.
