# A192: a search by status reads every trace that has a late span

- **Found by:** A model that tested the fix of A143 and wrote none of the code.
- **Symptom:** With an S3 mock at 20 ms per request and 1,000 traces with a late span, a search for `incomplete` took 22 s, in place of under 0.01 s before that fix.
- **Cause:** The search read every pending trace that had a finished revision, although a late span alone rarely changes a status.
- **Fix:** It reads a trace only if a named trigger can cause the status, or if the index has an `incomplete` page before a last `collecting` one. The same search then took under 0.01 s.
- **Test:** `TestSearchReadsOnlyThoseTracesWithLateSpansWhoseStatusMayHold`.
- **Cost:** Two scans of each table that has a page of such a trace. Not timed. The traces that remain are still read one after another, also those outside the time range.
