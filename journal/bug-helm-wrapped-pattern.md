# A165: an agent refuses the settings file that Helm has wrapped

**Found by** a model that tested the last settings fixes and wrote none of the code.

**Symptom.** A redaction pattern with ` - ` after column 80 stopped the agent at its start.

**Cause.** `toYaml` wrapped the line before the hyphen, which the fix of X45 takes for an indentation error.

**Fix.** The chart writes the settings as JSON, which is never wrapped.

**Test.** `.ci/check-packaging` requires such a pattern on one line.

**Cost.** The ConfigMap is harder to read.

No attempt failed.
