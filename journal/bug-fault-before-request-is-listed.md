# A17: a fault before the request is listed

It was a known limit, which a model that wrote none of the code reproduced on the real programs.

- **Symptom:** A whole trace lists a host whose fault ended some seconds before the request.
- **Cause:** A span that arrives at once looks like one that waited and has a clock that is ahead.
- **Fix:** None. Trusting the timestamp gives partial `complete` traces (W12), which is worse.

## The seeds

They had other causes than the dating of spans, and `TestHostWithNoFaultIsNotListed` now runs them. The two scripts still show the bug: a span that arrives 3 s after a fault
may have waited 6 s in its exporter, and one that reaches a new buffer may have been retried for minutes. Only its own clock says otherwise.

| Seed | Cause | Fix |
|---|---|---|
| 93207509 | An ack waited 7 s for a paused leader, which dated the end of a loss 7 s late for good. | After a pause of over 0.5 s, a host whose coverage answers an earlier section gets a replay, which brings the coverage again. |
| 94248305 | The first leader failed before its first record, so the next one assumed that the registry had forgotten hosts. | A shard younger than the late window has forgotten none. |
| 710014357 | The oracle ended a slow host's fault before its last delayed message had arrived. | The fault includes that delay. |

## Why the dating stays

Take a stock span that arrives 3 s after another host's fault, with a timestamp of that moment. In one run it has just ended. In a second, its clock is 5 s ahead, its exporter
has held it for 5 s, and its callee was lost in the fault. An OTLP request has no time of sending, so Retrace receives the same input in both, and `complete` is wrong in the second.
A span that may have been retried has the same two runs, with minutes for seconds.

A build that trusted the timestamp, with no export wait in `estimateStartTime`, ran both on the real programs, once each. The first run became `complete`. In the second, the clock was 3.4 s ahead and a consumer's buffer
was lost: the trace was `complete` without that span, where the current rule lists `buffer_lost`. `TestStockSpanCountsAtLeastTheExportWait` failed too. The change was discarded.

That argument does not cover the Go library, whose queued records have an unknown age after the loss of a buffer. It shares the agent's monotonic clock, and could date each visit with it.
That needs a new version of the queue's records, and was not built.

**Open.** The attempt for stock spans failed, and none was made for the Go library. test/knownissues has an expected failure.
