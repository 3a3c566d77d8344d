# X45: redaction patterns that YAML has joined redact nothing

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** `settings set` accepted `patterns: >` with two lines, or a list element with one surplus space, as one pattern. Both secrets were
stored in clear text. `--config` accepted the second form.

**Cause.** YAML folds such lines into one scalar. Only `--config` checked for that, and only in `>` blocks.

**Fix.** Both readers use `yamlfile.ListCheck`, for every list. The library does not record folds, so it parses the text again with each
line break doubled, which leaves one break at each fold. A fold is allowed after a comma. `--config` also allows one after column 80, where
Helm's `toYaml` wraps, unless the next line starts with `- `. There a forgotten `- ` after such a long element still joins two: the text
is the same as Helm's, so no check can tell them apart. The first fix allowed folds in quotes, which the same model found.
Stored settings are JSON and are not checked; patterns that were already joined stay until the operator replaces them.

**Test.** `TestSettingsWithJoinedListElementsAreRefused`, `TestListElementWithSurplusIndentationIsRefused`, `TestCheckListsRefusesOnlyJoinedElements`.
The remainder is the expected failure `TestMissingHyphenAfterALongListElementIsRefused`.

**Cost.** Two more parses of each file; not measured. A list element that was wrapped on purpose must be put on one line.
