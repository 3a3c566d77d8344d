# H17: a restore exceeds `--memory-limit`

**Found by.** A model that tested the operator's tools and wrote none of the code.

**Symptom.** About 200 MB with a limit of 128 MB.

**Cause.** Imports reserved no memory.

**Fix.** A request reserves five times its length before it reads the body, up to a third of the limit. The command sends 2 MiB at a time, and a large trace in parts. In one run the
same restore peaked at 101 MB.

**Test.** `TestRestoreReservesMemoryBeforeItReadsTheBody`, which fails without the fix. `TestLargeTraceIsRestoredInParts` guards the parts.

**Cost.** Fewer imports run at once. Not measured.

**A large trace that must be merged** was still sent whole: one of 100 MB took 359 MB under a limit of 128 MB. A coordinator now answers 413 to a segment above a fifth of its limit.
The command restores the other traces, and names the limit that this one needs. The tests are `TestRestoreContinuesAfterATraceThatIsTooLarge` and `TestImportAboveTheMemoryLimitIsRefused`.

**Rejected.** Merging in parts. The first part must hide the stored pages, so an interruption would lose the spans that only the cluster had. An atomic switch needs a new page format.

**What remains.** Such a trace needs a higher limit to be restored.
