# H3: a burst of large spans ends the Java export thread

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** After 600 spans of 300 KB, every later trace was empty.
- **Cause:** It encoded 1,024 items before it checked the size, and its loop caught no `Error`.
- **Fix:** All three plug-ins split a batch by its estimated bytes before they encode it. Their loops survive any error and report the batch with an
  `L` record.
- **Test:** `TestQueueOfLargeSpansIsBoundedInBytes`. No test injects an error into the loops.
- **Cost:** As for [H2](bug-plugin-queue-bytes.md).
