# W141: a host that falls silent in the export wait of a message is not listed

- **Found by:** A model that tested the fix of [W32](bug-killed-callee-before-first-span.md) on the real programs and wrote none of the code.
- **Symptom:** The agent of a stock consumer that had never exported was killed 2 s after the trigger. The trace was `complete` without the consumer's span.
- **Cause:** The trace waited for `export_wait`, but the exception of a silent host started at the end of its input minus its own export wait, which was zero.
- **Fix:** For a trace with a message, that exception starts `export_wait` before the end of the host's input. The stored exceptions have that time, so no format changes.
- **Test:** `TestHostThatFallsSilentInTheExportWaitOfAMessageIsListed`.
- **Cost:** A whole trace with a message is `incomplete` while a host that fell silent in its export wait is away. Speed was not measured.
