# D31: a large span on a slow link is never stored

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** One span of 6 MB was fetched repeatedly.
- **Cause:** It delayed the acks until the trace had finished, and the leader discarded the late answer.
- **Fix:** The next round takes the data of that answer.
- **Test:** `TestDataOfAnAnswerAfterTheTimeoutIsStored`.
- **Cost:** None expected.
