# W18: a Java request that is in flight at SIGTERM lacks its later spans

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `complete` and `exact` with 2 of 5 spans.
- **Cause:** After the SDK's shutdown hook, new spans are no-ops, and the visit still ended as whole.
- **Fix:** The shutdown waits up to 2 s for open visits. A visit that ends later gets no `E` record, so it is `still_running`.
- **Test:** `TestJavaVisitThatOutlastsTheSDKHasNoEnd`.
- **Cost:** A JVM with an open span exits up to 2 s later. Two counter updates for each visit; not measured.
