# X246: one unreadable trace stops every deletion by attribute

- **Found by:** a model that tested the operator's tools and wrote none of the code.
- **Symptom:** A trace of 210 MB was stored under `--memory-limit 256MB`. Its read, every `retrace delete --attribute` and the Jaeger search of its service then got 429, which named no trace.
- **Cause:** A read holds the whole stored trace. The deletion and the search stopped at the first failed read.
- **Fix:** The refusal names the trace. The deletion lists it as a possible match unless the index proves the match, deletes the other matches, and exits with status 1. The Jaeger search returns it as one
  `retrace.status` span with a warning. A refusal that names no trace still stops both.
- **Test:** `TestRefusalOfALargeTraceNamesIt`, `TestDeletionListsAnUnreadableTraceAsAPossibleMatch`, `TestJaegerSearchListsATraceThatDoesNotFitInMemory`.
- **Cost:** A large trace that only lacks memory for 5 s is treated in the same way. The deletion reads the traces before it in its batch twice.

**Open:** the trace itself gets 429 until `--memory-limit` is raised, and so does a search that must [read its spans](../docs/api.md#errors-and-durations-of-a-service). It can be deleted by ID. A fix needs a
lookup that returns a trace in parts, which was not attempted. The expected failure is `unreadable_large_trace.py`.
