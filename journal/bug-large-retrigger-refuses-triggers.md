# A40: at the size cap, a second trigger of a large trace makes the shard refuse triggers

- **Found by:** A model that tested the fix of H28 and wrote none of the code.
- **Symptom:** With `--memory-limit=128MB`, 45 of 138 triggers got 429 after a second trigger of a trace with 12 MB of payload.
- **Cause:** A trace from a sixteenth of the limit was not copied. Its first pack was retained instead, which stops the expiry for `--min-retention`.
- **Fix:** One segment of a node at a time may copy up to a sixth of the limit. That covers triggers, restores and the merge of split histories.
- **Test:** `TestRepeatedTriggerCopiesATraceUpToASixthOfTheMemoryLimit` and `TestNodeMakesOneLargeCopyAtATime`.
- **Cost:** A second large copy waits for the first, for up to 5 s. In one run under a limit of 128 MB, a copy of about 20 MB peaked at 100 MB.
- **Remains:** A larger trace still retains its pack. With no bound, a trace with 26 MB of payload peaked at 142 MB and one with 34 MB at 176 MB, so each leader in turn could be killed.
  A copy in parts needs a new page format, because its first page hides the stored ones.

**Open.** Only the unbounded copy was tried. test/knownissues has an expected failure: 50 of 130 triggers got 429 after a second trigger of a trace of 30 MB.
