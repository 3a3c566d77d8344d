# A112: with S3, one trace with many revisions blocked the triggers of its shard

- **Found by:** A model that tested the storage fixes and wrote none of the code.
- **Symptom:** A trace had 700 revisions, and each GET took 50 ms. After a restart of the leader and one more trigger of that trace, the triggers of new traces got 503.
- **Cause:** The pages of one trace were read one after the other, which exceeded the 30 s of the leader's lookup on every attempt. A shard runs one such lookup at a time, and every first write waits for one.
- **Fix:** From four pages on, a reader of S3 has up to 16 pages of a trace in flight, of at most 1 MiB together.
- **Test:** `TestRemotePagesOfOneTraceAreReadConcurrently`, which fails without the fix.
- **Cost:** A lookup of many such traces has up to 256 requests in flight. Pages of one segment no longer share the read of its common frame.

More revisions or a slower bucket would still exceed the timeout. A trace whose own lookup times out therefore moves to a second loader, which allows 30 minutes and delays no other trace.
`TestLookupThatExceedsItsTimeoutFinishesWithoutDelayingLaterOnes` fails without that. Its shard's first writes still wait for up to two timeouts, 60 s, before that move.
