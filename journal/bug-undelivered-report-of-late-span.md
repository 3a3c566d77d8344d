# W120: a late span whose report is lost is not listed after the loss of its buffer

A model that tested the fix of [W27](bug-unreferenced-stock-span.md) on the real programs, and wrote none of the code, found it.

- **Symptom:** A host still received the feed, but its packets were dropped. It got a late span and later lost its buffer. The trace stayed `complete` without the span.
- **Cause:** A host reports a new trace with a recent key at once, and marks the pin as requested. The list of undelivered late spans took that mark for a leader's request.
- **Fix:** Such a trace enters the list, also after a restart. Only a leader's request or release, or the end of the pin, removes an entry.
- **Test:** `TestLateSpanIsListedUntilALeaderAnswersItsReport`.
- **Cost:** One map entry for each such report, and one deletion for each request and release. The file is written whenever a leader takes over 1 s to answer one. Not measured.
