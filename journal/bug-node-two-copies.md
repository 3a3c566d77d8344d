# H33: two copies of the Node.js plug-in overflow the stack

- **Found by:** a model that tested the clients' fixes and wrote none of the code.
- **Symptom:** A service that loaded the plug-in from two directories died after a few thousand spans.
- **Cause:** Since the fix of W45, each copy wrapped the global propagator at every span start unless it was of that copy's own class.
- **Fix:** A shared symbol marks the wrapped propagator and the provider. A second copy does not attach to a marked provider.
- **Test:** `TestSecondCopyOfTheNodePluginRecordsNothing`.
- **Cost:** A property read in place of a type check for each span; not measured.
