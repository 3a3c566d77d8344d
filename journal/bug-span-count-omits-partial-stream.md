# A290: `span_count` omits the spans of a transfer that was cut off

The seeded simulation found it, in about 1 of 100 schedules, once it compared the count of every trace.

- **Symptom:** A search reports fewer spans than a read returns. The trace is `incomplete` and lists the host.
- **Cause:** A report counts the spans of a whole pin, so the leader adds them when the last block has arrived. It does not decode the blocks of a counted host.
- **Fix:** None. To decode each block of a transfer in several parts would cost the leader most for the largest traces. A count in each report of the spans in its data would be
  cheap, but the pin does not store counts by block.

**Open.** test/knownissues has an expected failure.
