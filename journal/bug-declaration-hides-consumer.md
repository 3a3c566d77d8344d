# W49: a declaration that matches an internal span hides its consumer

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** An internal span named a declared address or topic, and sent a message inside the fleet. The consumer was killed before its export, and
  the trace was `complete`.
- **Cause:** The fix of A31 exempted every injection of an internal span that matched a declaration.
- **Fix:** That change is reverted, in the Go library and in the coordinator.
- **Test:** `TestDeclarationDoesNotHideTheCalleeOfAnInternalSpan`, `TestOnlyTheAddressOfAClientSpanMakesItsCallExternal`.
- **Cost:** A31 is open again (bug-internal-span-destination.md).
