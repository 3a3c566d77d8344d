# H17: a restore exceeds `--memory-limit`

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** About 200 MB with a limit of 128 MB.

**Cause.** Imports reserved no memory.

**Fix.** A request reserves five times its length before it reads the body, up to a third of the limit. The command sends 2 MiB at a time, and a large trace in parts. In one run the
same restore peaked at 101 MB.

**Test.** `TestRestoreReservesMemoryBeforeItReadsTheBody`, which fails without the fix. `TestLargeTraceIsRestoredInParts` guards the parts.

**Cost.** Fewer imports run at once. Not measured.

**What remains.** One page, and a trace that must be merged or repaired, is held whole. If it is very large, it can exceed the limit. A refusal would make it unrestorable.
