# D7 regression: one lagging host makes every trigger answer 503

A model that tested the fix of D7 and wrote none of the code found it.

- **Symptom:** With one unrelated host 8.5 s behind the feed, 16 of 16 triggers got 503.
- **Cause:** Acceptance waited for every host up to a lag of 10 s, but agents and coordinators time out after 7.5 and 8 s.
- **Fix:** It waits at most 6 s for a host to which no record of the trace refers. A member of the trace is still awaited up to a lag of 10 s, now by its own position in the feed.
- **Test:** `TestLaggingHostPreventsOnlyTheAcceptanceOfItsOwnTraces`.
- **Cost:** A 202 can precede the storage of an unreferenced span on a host that lags by 6 to 10 s, as it already could above 10 s. The status still awaits that host. One more slice header for each trace; speed was not measured.
