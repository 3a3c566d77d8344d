# A12, A26: a host's return does not update a trace

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace stayed `unreachable` or `still_running` after the host had returned.
- **Cause:** The recheck searched by the first trigger, and only for unreachable hosts.
- **Fix:** Revisions of older traces have their own search term. A lost buffer reopens its running visits.
- **Test:** `TestRunningVisitInALostBufferBecomesALoss`. The search for older traces was checked only on the real programs.
- **Cost:** Not measured.
