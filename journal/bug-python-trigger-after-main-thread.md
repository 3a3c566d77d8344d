# H19: a Python service whose main thread has returned cannot trigger

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Every result was `unavailable`.
- **Cause:** `ThreadPoolExecutor` refuses work once the main thread has ended.
- **Fix:** The plug-in starts its own threads, at most 32, which end when no trigger waits.
- **Test:** `TestPythonTriggersAfterMainThreadHasReturned`.
- **Cost:** Up to one new thread for each trigger; not measured.
