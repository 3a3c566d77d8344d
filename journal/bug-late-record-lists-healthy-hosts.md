# W11: a late record lists every healthy host

A model that tested the first fix on the real programs, and wrote none of the code, found it. `TestSimulation` had failing seeds for it.

- **Symptom:** If a record arrived 32 to 38 s after the trigger, the status listed all hosts with a stock SDK as `unreachable` until the next revision.
- **Cause:** At the timeout, every host that had not verified the period was an exception, although its export wait had not passed yet.
- **Fix:** The timeout lists only hosts that lag by over 1.5 s. One `still_running` entry, on the host of the last record, stands for the wait. Another round follows, also after an election.
- **Test:** `TestRecordShortlyBeforeTheTimeoutListsOnlyItsHost`, `TestTimeoutListsAnAwaitedHostOnlyIfItLags`, `TestHostWithNoFaultIsNotListed`.
- **Cost:** That interim revision does not name a healthy host whose exporter still holds a span of the last 6 s. No status can be on time, name every such host and name no other:
  nothing tells them apart before the export.
