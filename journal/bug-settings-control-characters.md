# A22: a control character in a trigger name breaks the settings commands

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** `settings set` printed a raw ESC, and `settings get` failed after a name with DEL.

**Cause.** The changes were not escaped. JSON allows characters in a string that the YAML parser refuses or reads as line breaks.

**Fix.** The changes are escaped, and `yamlfile` escapes those characters in all JSON input.

**Test.** `TestSettingsChangesAreEscaped`, `TestControlCharactersSurviveTheRoundTripThroughYAML`.

**Cost.** None known.
