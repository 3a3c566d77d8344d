# H14: redaction of one large span stalls or disconnects the agent

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** Thirty patterns held the buffer's lock for over a minute on an 8 MB span. `[0-9]` grew another span past the frame limit.

**Cause.** Nothing limited the work or the number of matches in one span.

**Fix.** Each search is charged its worst case before it runs, and a value that exceeds the span's budget is replaced whole. A minimum
charge limits the matches, and so the growth. The budget counts steps because package `regexp` cannot be interrupted.

**Test.** `TestValueThatIsTooCostlyToSearchIsReplacedWhole`.

**Cost.** With patterns whose DFA exceeds its memory, a value of some tens of KB may be replaced although it has no match. One division for
each candidate region, not measured.

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. The worst case of a search is the rest of its region, and a
lazy pattern such as `"email":".*?"` makes the whole value one region. So 100 KB of JSON with 200 matches was replaced whole. After the first three
matches of a region, and in a large region, each search now reads from an `io.RuneReader` that counts its bytes and ends at the budget
(`TestLargeValueWithManyCheapMatchesKeepsItsOtherText`). Such a search cannot use the backtracker of package `regexp`. Its speed was not measured.

**A second one,** found in the same way. That search compiled a variant of an expression with `\b` for each value, which took 2.5 ms, so one trace of
3,000 SQL spans blocked the agent for 8 s. The variant is now compiled once, on first use (`TestSearchAfterAnAssertionCompilesOnlyOnce`).
