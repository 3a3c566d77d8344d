# A115: the comparison of copies exceeds `--memory-limit`

A model that tested the fix of [W42](bug-collector-copy.md) on the real programs, and wrote none of the code, found it.

- **Symptom:** Eight reads of a trace with 40,000 spans, each also with a further resource attribute, took a coordinator with a limit of 128 MB to 338 MB.
- **Cause:** A read held a hash of every attribute of every repeated span. The comparison of redacted copies did so too.
- **Fix:** Both compare in passes, each of which holds 512 KiB plus 16 bytes for each stored span. All copies of a span are in one pass, so the result is the same.
- **Test:** `TestComparisonOfCopiesDoesNotHoldTheHashesOfAllSpans`.
- **Cost:** Such a trace is decoded about once more for every four attributes of a span, its scope and its resource, unless it is small. Other traces have no further cost.
- **Failed attempt:** 64 bytes for each span still reached 161 MB.
