# U11: Six small wrong results of the web UI

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** (1) A 502 for main.js left "Loading…". (2) "Trigger it now" failed at `/traces/TRACEPARENT`. (3) A root with an empty name gave "No root span". (4) "No buffer is full" while full hosts were disconnected. (5) Host totals differed after a drain. (6) The download turned -0 into 0.
- **Cause:** (1) The script that retries was the one that failed. (2) The path was sent as the ID. (3) Only `root_name` was checked. (4) Only connected hosts count. (5) Problems counted drained hosts. (6) `JSON.stringify`.
- **Fix:** (1) The server inlines the loader, allowed by its hash, and the loader also retries style sheets. (2) The ID is extracted. (3) `root_service` proves a root. (4) The text says so. (5) They omit them. (6) `JSON.rawJSON`; the details show -0 too.
- **Test:** `TestWebUIRecoversFromFailedStaticFile`, `TestWebUITriggersTraceOpenedByTraceparent`, `TestWebUIRecognizesRootWithEmptyName`, `TestWebUIDoesNotReportDisconnectedBufferAsNotFull`, `TestProblemTotalsExcludeDrainedHosts`, `TestWebUIKeepsNegativeZero`.
- **Cost:** Downloading a trace that holds -0 needs a browser with `JSON.rawJSON`.
