# A31: the call of an internal span cannot be declared external

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `call_unresolved` despite a declaration.
- **Cause:** Only client and producer spans were matched with the declarations.
- **Fix:** The Go library also matches the address of an internal span.
- **Test:** `TestCallOfInternalSpanCanBeExternal`.
- **Cost:** One scan of the attributes for each such injection; not measured.
- **Remains:** Declarations by scope or attribute, and the calls of plug-ins, are matched by the coordinator, which must classify internal spans for
  that.
