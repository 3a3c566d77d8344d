# A6: `confirmed: true` with no loss

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A host with a running visit, or with none, had a confirmed loss.
- **Cause:** A call to or from a failed host counted as proof of an ended span.
- **Fix:** It no longer does. Over 65,536 breadcrumbs on a host give an unconfirmed `spans_dropped` in place of `size_limit`.
- **Test:** `TestGapsOfACountedVisit`, `TestSimulation`.
- **Cost:** `confirmed_loss` no longer counts a dead host that never reported the trace.
