# W86: a late span was discarded if its host returned after the key had expired

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A host got a late span before `watched_until` while it was cut off, and returned to a new leader 40 s after it. The trace stayed `complete` without the span.
- **Cause:** The leader took a listed match whose key was not in its log for a false one.
- **Fix:** For 30 s after a silence of over 10 s, the leader looks up such matches of that host in the store. While 8,192 checks wait it gives no answer, and the host lists the trace again.
- **Test:** `TestLateSpanIsStoredIfItsHostReturnsAfterTheKeyHasExpired`.
- **Cost:** After a storm, a returning host causes one read for each false match. Not measured.
- **Limit:** By reading, a match that gets no answer within those 30 s is discarded as before.
