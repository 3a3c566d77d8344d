# X246: one unreadable trace stops every deletion by attribute

- **Found by:** a model that tested the operator's tools and wrote none of the code.
- **Symptom:** A trace of 210 MB was stored under `--memory-limit 256MB`. Its read, every `retrace delete --attribute` and the Jaeger search of its service then got 429, which named no trace.
- **Cause:** A read holds the whole stored trace. The deletion and the search stopped at the first failed read.
- **Fix:** The refusal names the trace. The deletion lists it as a possible match unless the index proves the match, deletes the other matches, and exits with status 1. The Jaeger search returns it as one
  `retrace.status` span with a warning. A refusal that names no trace still stops both.
- **Test:** `TestRefusalOfALargeTraceNamesIt`, `TestDeletionListsAnUnreadableTraceAsAPossibleMatch`, `TestJaegerSearchListsATraceThatDoesNotFitInMemory`.
- **Cost:** A large trace that only lacks memory for 5 s is treated in the same way. The deletion reads the traces before it in its batch twice.

**The trace itself** got 429 until `--memory-limit` was raised. A read that needs over two fifths of the limit now takes the trace in parts, as the export does. A coordinator without a replica asks for each part over one stream, so
the replica locates the parts once. With a limit of 128 MB, reading 100 MB of spans peaked at 72 MB on a replica and 55 MB on the coordinator that forwarded it (`TestTraceNearTheMemoryLimitIsReadInParts`).
Such a read passes over the stored bytes three or four times. One span with more elements than the limit can convert is still refused in the JSON formats, and readable through the batch endpoint.
