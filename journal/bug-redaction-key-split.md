# X1: the settings split a redaction key at its space

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** `keys: [card number]` stored `card number` in clear text and erased `number`.

**Cause.** The parser split at spaces before the validator, which refuses such a key, saw it. An element of `indexed_attributes` was split
too.

**Fix.** Redaction keys are split only at commas and line breaks. An element of the list `indexed_attributes` keeps its spaces. Settings
that were already split cannot be told from intended ones.

**Test.** `TestRedactionKeyWithASpaceIsRefused`, `TestKeyWithASpaceIsNotSplit`.

**Cost.** Redaction keys that only spaces separate, as in a folded YAML block, are an error.
