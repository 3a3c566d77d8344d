# D2: forced recovery deleted the only copy on a starting node

**Found by** a model that tested storage and wrote none of the code.

**Symptom.** With two emptied nodes, `force-recovery --accept-data-loss` right after the start of the third recreated 4 or 5 groups. Up to 261 of 600 traces were 404.

**Cause.** `ForceRecovery` dropped every peer whose report failed, also a running node that had not opened its log yet.

**Fix.** A node with a log file that it cannot describe yet answers with a distinct error. `surveyReplicas` repeats its requests while it gets that error, or no answer from a node
that is known to run, and fails after 20 s. A silent coordinator gets 5 s to start listening.

**Test.** `TestForcedRecoveryWaitsForAReplicaThatIsNotOpen`.

**Cost.** The command takes 5 s longer while a coordinator is down. A node that can never open its log must be stopped first.

No attempt failed.
