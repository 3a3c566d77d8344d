# H14: redaction of one large span stalls or disconnects the agent

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** Thirty patterns held the buffer's lock for over a minute on an 8 MB span. `[0-9]` grew another span past the frame limit.

**Cause.** Nothing limited the work or the number of matches in one span.

**Fix.** Each search is charged its worst case before it runs, and a value that exceeds the span's budget is replaced whole. A minimum
charge limits the matches, and so the growth. The budget counts steps because package `regexp` cannot be interrupted.

**Test.** `TestValueThatIsTooCostlyToSearchIsReplacedWhole`.

**Cost.** With patterns whose DFA exceeds its memory, a value of some tens of KB may be replaced although it has no match. One division for
each candidate region, not measured.
