# A18: triggers that an agent refuses are absent from the cluster's status

**Found by** a model that tested the web UI in a browser.

**How it showed.** 9,264 of 15,000 triggers got 429 while the status was `healthy` with no refusal. A muted name had no row.

**Cause.** Agents reported only refusals under a grant, not those for a muted name, a full trigger table or too many waiting HTTP requests.

**Fix.** They add these to the next feed ack, and its leader counts them. Only a name with a grant affects admission.

**Test.** `TestLeaderLearnsOnceOfEachRefusalWithoutAGrant`, `TestClusterStatusCountsTriggersThatAnAgentRefuses`.

**Cost.** FeedAck has an optional last field, which earlier releases skip: they count a muted trigger as refused. Counts in an ack that is lost with its session are lost. Speed was not measured.

**Attempts that failed.** The leader first told muted names by its own settings. `TestTriggerLimits` showed a false refusal just after a name was unmuted.
