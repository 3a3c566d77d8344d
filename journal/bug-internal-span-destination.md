# A31: the call of an internal span cannot be declared external

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `call_unresolved` despite a declaration.
- **Cause:** Only client and producer spans were matched with the declarations.
- **Fix:** The Go library also matches the address of an internal span. While a trace has an unmatched call, the coordinator matches its internal spans
  with every kind of declaration, which covers all four clients. Built-in destinations do not apply, because an internal span with a `db.*` attribute may
  send a message through that database.
- **Test:** `TestCallOfInternalSpanCanBeExternal`, `TestDeclarationCoversTheCallOfAnInternalSpan`.
- **Cost:** One scan of the attributes for each such injection or span; not measured.
