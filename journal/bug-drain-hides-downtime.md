# W56: a drain can hide the downtime of a host with only Go library input

A model that reviewed the fix of W21, and wrote none of the code, found it by reading. It was not reproduced on the real programs.

- **Symptom:** The host left the fleet as of its last span, before its agent's downtime. A leader that never got its coverage would list it for no request of that downtime.
- **Cause:** `GetIdleTime` still skipped the losses with `IsGapOnly`, which leaders count.
- **Fix:** Every loss ends the idle time.
- **Test:** `TestIdleTimeOfALibraryHostStartsAfterItsDowntime`.
- **Cost:** A request from before such a downtime that is triggered after the drain lists the host.
