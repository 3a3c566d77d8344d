# W11: a late failure is not listed

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace was `complete` without a host that died over 30 s after the trigger.
- **Cause:** The period ended there, but later records still closed gaps.
- **Fix:** Every record extends the period. Hosts that have not verified it by the deadline are listed, and another round follows.
- **Test:** `TestHostThatFailsBeforeALateRecordIsListed`.
- **Cost:** See bug-late-record-lists-healthy-hosts.md.
