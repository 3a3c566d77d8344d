# A143: search and read disagree while a trace gets spans or triggers (open)

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** After 40 s, a streaming request reads `incomplete` and is listed as `collecting`, and a trace that is triggered every second reads
`incomplete` and is listed as `complete`. `status=incomplete` finds neither. A new trigger's name is absent from search until the next revision.
They agree again once the input stops.

**Cause.** A read derives the status from the pending triggers and the clock, to keep the 40 s (H12). The index has that of the latest revision.

**Open.** No fix was built. Two were considered. `incomplete` in the header of a streaming trace's later revisions would make export, retention,
backup and restore take them for finished, and does not cover pending triggers. Applying the pending triggers in search needs their traces as
further candidates of each status filter, with pages that stay stable while the status changes with the clock; that one is left to try.

**Test.** `TestSearchHasTheStatusOfAContinuouslyTriggeredTrace`, an expected failure.
