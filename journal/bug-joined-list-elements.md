# X45: redaction patterns that YAML has joined redact nothing

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** `settings set` accepted `patterns: >` with two lines, or a list element with one surplus space, as one pattern. Both secrets were
stored in clear text. `--config` accepted the second form.

**Cause.** YAML folds such lines into one scalar. Only `--config` checked for that, and only in `>` blocks.

**Fix.** Both readers use `yamlfile.ListCheck`, for every list. The library does not record folds, so it parses the text again with each
line break doubled, which leaves one break at each fold. A fold is allowed only after a comma. A pattern with such a fold is refused as a list.
Stored settings are JSON and are not checked; patterns that were already joined stay until the operator replaces them.

**Earlier attempts.** The first fix allowed folds in quotes, which the same model found. The second let `--config` fold after column 80, where Helm's `toYaml` wraps.
A forgotten `- ` after so long an element is the same text, so it still joined two. The chart now writes JSON, and that exception is gone.

**Test.** `TestSettingsWithJoinedListElementsAreRefused`, `TestListElementWithSurplusIndentationIsRefused`, `TestCheckListsRefusesOnlyJoinedElements`.
`TestMissingHyphenAfterALongListElementIsRefused`.

**Cost.** Two more parses of each file; not measured. A list element that was wrapped on purpose must be put on one line.
The charts of `a31326f`, `2ede818` and `f6c4e16` use `toYaml`. With one of them and a new image, a node refuses a list element that has a space beyond column 80. The error says to upgrade the chart.
