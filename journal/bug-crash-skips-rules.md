# D21: SIGKILL skipped the rules for buffered library spans

- **Found by:** a model that tested the agent and wrote none of the code.
- **Symptom:** After 15 kills under load, 6 to 10 error spans were in the buffer with no trigger and no counted drop.
- **Cause:** The queue released each record as it was stored, and the rules ran after the whole chunk.
- **Fix:** The rules run, and log their triggers, while the queue still holds the chunk. A fragmented span is evaluated just before it is stored. OTLP
  input needs no change, because its response follows the rules.
- **Test:** `TestRuleTriggerIsLoggedBeforeItsLibrarySpanIsStored`.
- **Cost:** A second pass over the record headers of each chunk, and a second copy of an inline source. Not measured. After a crash, the spans of one
  chunk may trigger or be forwarded twice.
- **Failed attempts:** None.
