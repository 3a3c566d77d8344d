# W142: a late span is discarded if its host returns just after an election

- **Found by:** A model that tested the fix of [W86](bug-match-after-key-expiry.md) on the real programs and wrote none of the code.
- **Symptom:** A cut-off host got a late span before `watched_until`. It returned after an outage of all coordinators and one more election. The trace stayed `complete` without the span.
- **Cause:** If no leader had recorded the host's silence, `MayHaveExpiredMatch` measured it from the start of the term, and the match was taken for a false one.
- **Fix:** An unknown silence counts as a long one, as it does in `MayHaveMissed`.
- **Test:** `TestLateSpanIsStoredIfTheLeaderDoesNotKnowTheSilenceOfItsHost`.
- **Cost:** For 30 s after an election, or after a host joins, each false match causes a read of the store. At most 8,192 wait. In a storm that lost late spans, which is [D250](bug-false-matches-after-election.md).
- **An unresolved measurement:** With elections at 8,000 triggers per second and 8 MB buffers, up to 4,517 checks waited. Seven runs listed 184 late spans as absent, and seven without the fixes of W140 to W142 listed 50. None was silently partial. On an overloaded machine the variance exceeded that difference.
- **A failed attempt:** A limit of 64 checks for a host that had the feed until a short election. It showed no gain, and could discard a true match.
