# A141: `RetraceAgentsDisconnected` cannot fire for dead hosts

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** With 3 of 4 agents killed, the alert was pending for a minute and then cleared, while the status had `host_expired`.

**Cause.** `retrace_coordinator_hosts` dropped a host after `--host-expiry`, 60 s, and the rule needs 5 minutes.

**Fix.** The gauge counts the same hosts as the status: an expired one until it returns or is decommissioned.

**Test.** `TestHostGaugeCountsExpiredHostUntilItIsDecommissioned`.

**Cost.** A fleet that destroys hosts without a drain gets the alert until it decommissions them, as it already gets `degraded`.
