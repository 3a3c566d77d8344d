# A31: the call of an internal span cannot be declared external

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `call_unresolved` despite a declaration.
- **Cause:** Only client and producer spans are matched with the declarations.
- **Failed attempt:** The Go library and the coordinator matched internal spans too. Their attributes need not describe the destination of an
  injection, so a trace was `complete` without a consumer (W49, bug-declaration-hides-consumer.md). The attempt is reverted.

**Open.** A second attempt, in the coordinator alone, passed the expected failure and failed `TestDeclarationDoesNotHideTheCalleeOfAnInternalSpan`.
The two cases have the same records (`TestWholeAndPartialRequestsOfTheLibraryHaveEqualEvents`), so no narrower condition is safe. A span of the kind client, or a wrapped client, avoids the bug.
`TestDeclarationCoversTheCallOfAnInternalSpan` is the expected failure.
