# D90: a refused restore leaves a partial `complete` trace

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** A trace of 18 MB, whose ID the new cluster knew from one trigger, was `complete` with 14 of 18 spans after a restore that reported its refusal.
- **Cause:** Each part that ended with a finished revision was merged by itself, which stored the whole trace again, until a later part exceeded the limit.
- **Fix:** The cluster skips a part with the mark of A41 unless it continues the stored trace. The command then sends the whole trace.
- **Test:** `TestPartsAreNotMergedOneByOneIntoAnotherHistory`.
- **Cost:** Such a trace must fit in a fifth of `--memory-limit`, as the manual says.
