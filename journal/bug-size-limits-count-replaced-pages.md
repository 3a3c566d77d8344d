# A111: the size limits of a merge and of a copy counted replaced pages

- **Found by:** A model that tested the operator's tools and wrote none of the code, by reading.
- **Symptom:** Shown only by the tests. A restore refused a trace below the stated limit after earlier merges. A trace that was triggered often retained its pack like a large one, which at the size cap refuses triggers.
- **Cause:** Each copy or merge writes the whole trace again. The limit applied to all pages in the index, including those that a later one hides.
- **Fix:** Both read from the last replacing page on, whose position the preceding read of the headers supplies. If that page has been lost since, they read all pages.
  A read, whose memory reservation had the same fault, omits them if it measures its pages first, which it does from eight large pages on.
- **Test:** replaced_pages_test.go, which fails without the fix.
- **Cost:** None known. It reads less.
