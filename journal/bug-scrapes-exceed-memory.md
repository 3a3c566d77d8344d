# H17: metrics scrapes exceed `--memory-limit`

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** Eight scrapers and 10,000 trigger names doubled a limit of 128 MB, and most triggers got 429.

**Cause.** Each concurrent scrape held 50,000 series, four fifths of them zero.

**Fix.** Scrapes run one at a time. Above 1,000 names, the trigger counter omits its zero series.

**Test.** `TestScrapesRunOneAtATime`, `TestZeroSeriesAreOmittedOnlyForManyTriggerNames`.

**Cost.** Above 1,000 names, `rate` misses the first increase of a series.
