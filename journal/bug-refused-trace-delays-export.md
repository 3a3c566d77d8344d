# H26: each refused trace delays the export of others

**Found by** a model that tested the connectors and wrote none of the code.

**Symptom.** Six traces with a span above gRPC's size limit delayed a small trace by 45 s.

**Cause.** `ResourceExhausted` may mean overload, so each such span got 10 attempts inside one of two request slots.

**Fix.** A span of 64 KiB or more is queued after one attempt, and its resend makes the others outside those slots. A smaller span keeps its
attempts, because otherwise a short overload would list every trace as refused. They follow the rest of its request, outside the slots, for up to
16 traces of a shard, and end after the third if the destination accepts other spans. Under a rate limit they stay in the slots (D45).

**Test.** `TestOversizedSpanIsQueuedWithoutRetriesThatDelayOtherTraces`, `TestSmallSpanThatIsAlwaysRefusedDelaysNoOtherTrace`.

**Cost.** In an overload, a trace with such a span is listed for at least 5 s, and its other spans are sent twice. An overloaded destination
gets the retries of up to 16 more requests from each shard.

**Further cases,** found by a model that tested this fix and wrote none of the code. A trace with HTTP 400 held a slot through two backoffs (A36). Its
three attempts now have none (`TestFailingTracesDelayNoOtherTrace`).

A trace with HTTP 500 held a slot for about 0.2 s, so 180 of them delayed a valid one by 25 s. Dropping its backoffs would list every trace as refused in a
short outage. Its retries now run outside the slots, one trace at a time for each of up to 16 requests, and lose their backoffs once the destination accepts
other spans (`TestFailingTracesDelayNoOtherTrace`). The cost is one more attempt for each such trace. While every request with spans gets HTTP 500, a shard lists traces
up to 9 times as fast (18 concurrent retries in place of 2; not measured). A later trace waits only behind 18 requests with no accepted span, which is an outage.
