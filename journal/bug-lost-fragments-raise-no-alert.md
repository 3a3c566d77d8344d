# A142: no alert while lost fragments make traces unreadable

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** After the loss of three holders of a 4+2 code, reads gave 503 and no alert was pending.

**Cause.** No rule used `retrace_store_degraded_bytes`, and no metric told lost redundancy from lost data.

**Fix.** The leader's audit sets `retrace_store_unreadable_bytes`. The rules `RetraceTracesUnreadable` (critical, 5 minutes) and
`RetraceFragmentsDegraded` (warning, 30 minutes) and the dashboard use the two gauges.

**Test.** `TestBlobIsUnreadableOnlyWithTooFewFragments`, and deploy/prometheus/alerts_test.yaml.

**Cost.** One more pass over the fragments of each blob in an audit, in memory; not measured.
