# X45: redaction patterns that YAML has joined redact nothing

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** `settings set` accepted `patterns: >` with two lines, or a list element with one surplus space, as one pattern. Both secrets were
stored in clear text. `--config` accepted the second form.

**Cause.** YAML folds such lines into one scalar. Only `--config` checked for that, and only in `>` blocks.

**Fix.** Both readers call `yamlfile.CheckLists`, for every list. The library does not record folds, so it parses the text again with each
line break doubled, which leaves one break at each fold. A fold is allowed after a comma, in quotes, and in a plain scalar after column 80,
where Helm's `toYaml` wraps: a Helm user could not avoid that one. A continuation that starts with `- ` is refused at any column.
Stored settings are JSON and are not checked; patterns that were already joined stay until the operator replaces them.

**Test.** `TestSettingsWithJoinedListElementsAreRefused`, `TestListElementWithSurplusIndentationIsRefused`, `TestCheckListsRefusesOnlyJoinedElements`.

**Cost.** A second parse of each file; not measured. An unquoted list element that its author wrapped on purpose needs quotes.
