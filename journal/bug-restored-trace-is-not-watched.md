# W87: a restored trace promised a watch that the new cluster did not keep

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A late span before `watched_until` added no revision, and the trace stayed `complete`.
- **Cause:** A restore copied `watched_until`, but the key was only in the feed of the source.
- **Fix:** A restore into another cluster ends a watch that is still running at `finished_at`. That cluster still does not collect the span without a new trigger.
- **Test:** `TestTraceThatIsRestoredIntoAnotherClusterPromisesNoWatch`.
- **Cost:** A restore decodes each manifest once more. Not measured.
- **Rejected:** Renewing the watch. The new cluster cannot account for the late spans that hosts had before the restore, so the promise would still be false.
