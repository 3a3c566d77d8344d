# W78: a request in progress expects no callee after another one is refused

- **Found by:** a model that read the clients' fixes and wrote none of the code. A unit test confirmed it; no cluster was run.
- **Symptom:** Below `retracehttp`, a base mirrored a request through `otelhttp`. If the primary was refused before the mirror connected, the mirror's call
  expected no callee, so the absence of that callee could not be noticed.
- **Cause:** The fix of A38 exempted every attempt of a request that had no connection yet.
- **Fix:** It exempts only attempts whose spans have ended.
- **Test:** `TestAttemptInProgressExpectsACalleeAfterTheRequestFails`.
- **Cost:** A mirror that is refused later gives `call_unresolved`.
