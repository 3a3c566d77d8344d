# W17: spans of multiprocessing.Pool workers are lost

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `complete` traces lacked the spans of short tasks, with no fault.
- **Cause:** The pool ends its workers with SIGTERM before their first export, and no record of the parent refers to their visits.
- **Fix:** A child puts the `S` record of a visit that continues its parent's into shared memory, and the parent exports it. So a lost visit is
  `still_running`. At the end of such a visit the child also waits for its export, so that the spans are normally kept. A SIGTERM handler was
  rejected: a worker in native code would no longer end.
- **Test:** `TestPythonPoolWorkersExportBeforeTheirResult` and `TestPythonParentReportsTheVisitOfAKilledChild`.
- **Cost:** A child waits for the agent, for at most 0.5 s plus 2% of its lifetime in total, and not while exports fail. Each process maps 644 KiB.
- **Failed attempt:** Found by a model that tested the fix and wrote none of the code.
  The parent reported only inherited visits, so a visit under an extracted context was lost silently after the final export. It now reports
  each visit of an unattached child, up to 16 per export interval (`TestPythonParentReportsExtractedVisitOfKilledChild`).
