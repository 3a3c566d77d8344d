# X10: `delete --operation` misses a match and exits 0

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** Of 11 traces that overflow the index, the oldest matched and was neither deleted nor listed.

**Cause.** A page lists at most 10 possible matches, and the command took that list as whole.

**Fix.** After a full list, the command reads the spans of the service's traces and lists those that have the operation.

**Test.** `TestDeleteListsAMatchBeyondThePossibleMatchesOfASearch`.

**Cost.** A further scan in that case. Not measured.
