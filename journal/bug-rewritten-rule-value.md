# A140: `settings set` rewrites an unquoted string of a rule

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** `equals: 2027_01`, `07.01` and `1.` became 202701, 7.01 and 1, so the rule never triggered. The same file worked with `--rules`.

**Cause.** The conversion to JSON decoded numbers and booleans that are not valid JSON, whatever their field.

**Fix.** The string fields of a rule keep their text. Rules that were already rewritten need another `settings set`.

That alone caused A144, which the same model found: `equals: True` no longer matched a boolean, as it never had with `--rules`. The
attribute's type now decides: a string equals only the text as written, and a boolean or number also equals another spelling of its value.

**Test.** `TestClusterRulesEqualTheRulesOfTheSameFile`, `TestEqualsAcceptsOtherSpellingsOnlyOfBooleansAndNumbers`.

**Cost.** One more string comparison for each value that an `equals` rejects; not measured. An agent of an earlier release does not match
such a spelling against a boolean or a number.
