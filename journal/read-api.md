# Reading traces: API, web UI and settings

## Batch reads

The simulator's checker reads about 10 million traces per storm through the public API. `BenchmarkReadTraces` measures server and
client together on one core, for traces of 10 spans, without the store (three runs, shared machine under heavy load):

| Option | Time per trace |
|---|---|
| One JSON request per trace | 221, 221, 223 µs |
| 1,000 traces per request, binary, with the spans as stored | 7.2, 10.7, 12.3 µs |

JSON would cost about 37 CPU-minutes per check. Both are kept: JSON for people, the batch for programs. One assembler feeds both,
and a test compares their results. The gains of batching and of the encoding were not measured separately.

## Empty results that looked like answers

The first search accepted any attribute key and returned nothing for one that was not indexed. During an incident that reads as
"this payment has no trace". It is now an error, as is an unknown parameter. In the same way the size library ignores commas, so
`1,5GB` would have been 15 GB; sizes with a comma are rejected.

Of 27 rewritten forms of a configuration file, 22 gave the same result. Three were rejected (a Markdown fence, a no-break space, a key
without a value), and two with removed content fell back to defaults.

## Waterfall

A canvas would lose text selection and accessibility, and one DOM row per span grows without bound. Neither was built. Rows have a
fixed height and only those near the viewport exist: under 100 for a chain of 10,000 spans, which was on screen 0.45 s after
navigation (one run, headless Chromium, shared machine).

## Grafana

Reading Grafana's Jaeger client showed two requests that Jaeger's own routes do not suggest. One version replaces the whole URL path
with `/api/traces` in a search, which drops `/jaeger`. It also leaves a slash in a service name unescaped. Both are served.

## Streamed batches

A batch of 1,000 traces of 100 KB was built in one growing buffer on the server, and read into another on the client. A
forwarded lookup was one gob message, which both ends also held whole. All three now stream one trace at a time. An error
after the first byte needs its own record in a batch, and a trailer between coordinators. The gain was not timed alone.

## Retries that prolonged an election

The external check found shards without a leader for about 130 s after faults of at most 5 s, at 1,000 reads/s on busy
cores. Each waiting read asked every replica every 50 ms, each on its own connection, and every timeout closed that
connection. The TLS handshakes then starved the Raft streams on the same listener.

A limit per peer would let one shard without a leader block the others. Each replica and operation therefore has its own
circuit breaker: after a failure to start, one request at a time probes the replica. An error after the start does not
count, or one oversized request would block the shard's reads.

With TLS, 800 requests/s, one replica emptied and another paused for 8 s (one run each, two shared cores):

| | Before | After |
|---|---|---|
| All nodes ready, from the end of the pause | Not within 14 s | 8 s |
| Descriptors of the third node in the outage, with those of clients | 5,555 | 2,663 |
