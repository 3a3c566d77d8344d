# H17: the export exceeds `--memory-limit`

**Found by** a model that tested the connectors and wrote none of the code.

**Symptom.** The export of one 220 MB trace took about 250 MiB under a limit of 128 MB.

**Cause.** The export and its resend loaded all revisions of a trace at once.

**Fix.** Above 8 MiB, the store gives the assembler a function that loads each host's blocks, and holds one page at a time. A reservation
was not built, because a trace above the limit would then never be exported. A page that a restore or a later trigger has filled with all
earlier revisions is still read whole.

**Test.** The conformance case `LargeTraceIsExportedPageByPage`, and `TestBlocksAreLoadedOnDemandAndAFailedReadIsNoDamage`. The peak in the
original case was 70 MiB.

**Cost.** Each page of such a trace is read at least three times. Not measured.
