# A140: `settings set` rewrites an unquoted string of a rule

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** `equals: 2027_01`, `07.01` and `1.` became 202701, 7.01 and 1, so the rule never triggered. The same file worked with `--rules`.
`True` became `true` in the same way.

**Cause.** The conversion to JSON decoded numbers and booleans that are not valid JSON, whatever their field.

**Fix.** The string fields of a rule keep their text. Rules that were already rewritten need another `settings set`.

**Test.** `TestClusterRulesEqualTheRulesOfTheSameFile`.

**Cost.** None.
