# H13: a small trace with many revisions is unreadable, and a large trace fails every search

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** Reads and searches got 429 on an idle cluster.

**Cause.** Each revision repeats all search terms, and a read or a search reserved twice the size of all pages.

**Fix.** A reader drops the terms of a revision that has a successor, and a lookup of many large pages first measures what it will keep. A read without span data
streams a page above 8 MiB. A search reserves memory for one page.

**Test.** `TestLookupDoesNotReserveRepeatedSearchTerms` and `TestHeaderOfLargePageIsReadInBoundedMemory`, which fail without the fix.

**Cost.** Such a lookup reads its pages several times. The repeated terms are still stored: 162 MB for a trace of 1.4 MB with 277 revisions.
