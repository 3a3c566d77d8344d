# X2: a coordinator's old settings turn off a new agent's redaction

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** A new agent that reached only a coordinator without a quorum forwarded and stored card numbers.

**Cause.** A coordinator sent its cached settings, and an agent took the first ones that it received as the cluster's.

**Fix.** An agent without settings of this cluster gets the cached copy marked `unconfirmed`. It applies the rules, but copies no span,
saves nothing and is not ready. The coordinator then reads the state from the metadata leader after a quorum round that starts after the
agent's hello, which also covers a coordinator that is cut off. An agent ignores the settings of another cluster while it is connected to
its own.

**Test.** `TestNewAgentDoesNotTrustTheCachedSettingsOfACoordinator`.

**Cost.** A new agent stores nothing while the metadata group has no quorum. One quorum round for each batch of new agents, not measured.
One optional field in the Settings message.
