# A28: the cluster is healthy while lost fragments make traces unreadable

**Found by** a model that tested the operator's tools and wrote none of the code.

**How it showed.** After three holders of a 4+2 code were lost and removed, 6 of 10 traces gave 503 and the status was `healthy`.

**Cause.** The audit's result reached only a metric.

**Fix.** Each shard reports `degraded_bytes`, and any gives the problem `fragments_degraded`. The audit also counts blobs that await or have failed the verification of rebuilt fragments.

**Test.** `TestClusterIsNotHealthyWithDegradedFragments`. `TestUnrecoverableRebuildCostsOnlyItsTraces` covers the count after a failed verification.

**Cost.** The cluster stays `degraded` until a repair has ended.
