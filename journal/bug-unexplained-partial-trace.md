# W30: one `complete` trace lacked a span

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** One trace of 3,913, in 1 of 13 runs with faults and clock offsets.
- **Cause:** Unknown; the record was not kept. The offsets would allow W12, which is fixed.
- **Fix:** None. No new attempt was made.
- **Test:** None.
