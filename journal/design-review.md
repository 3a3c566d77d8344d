# Design review

The packages were written in parallel, so the review looked for logic that exists more than once. It changed no
algorithm on a hot path.

A line-based duplicate detector reported 48 pairs, nearly all of them import lists, field lists or codecs of similar
shape. `deadcode` reported only three options of the public library. The real duplicates shared no lines and were found
by reading.

| Logic | Now |
|---|---|
| Cancellable sleep and coalescing wake-up, in about 20 places | `wait` |
| CRC of stored bytes, in four packages and with two polynomials | `checksum` |
| MinLZ encoding and size-checked decoding, in three packages | `compression` |
| Prefetch assembly, in three packages | `prefetch` |
| Parallel request to peers, in four packages | `peerrpc.CallEach` |
| Directory lock, free space, bounded file read, directory on tmpfs | `filesystem` |
| Order of search results; limits of related traces | `model` |
| Lookup of the `tracestate` member. One copy also matched a key such as `xretrace`. | `breadcrumb.FindValue` |
| First line of a token file | `httpapi.ReadToken` |
| `requireNoError` in 13 test packages, polling, and lookup of programs. A missing browser or npm skipped its test even in CI. | testify, `testutil` |

`test/layering` reads the package table in `docs/architecture.md` and checks every import against it. A `depguard`
configuration would have stated the layers a second time.

## Left as it is

| Similar code | Why it stays separate |
|---|---|
| Three `mmap` calls: buffer, producer queue, index run | They differ in protection, locking and validation, and share one line. |
| Retry loops of export, forwarding, reconnection and rules | Each has another stop condition and shares one expression for the delay. |
| The simulator's OTLP exporter and `otlpclient` | The simulator imitates a stock SDK's gRPC retry policy, which the product must not have. |
| `peerstream` and `wire` framing | One drops messages and needs acknowledgements; the other paces and has lanes. |
| Polling in the Raft and membership tests | The shared helper's timeout is longer, which would weaken those fault tests. |

## Second review

| Finding | Change |
|---|---|
| Forwarded requests had their own RPC and error mapping. | They use `peerrpc`, which gained an early acknowledgement and streamed lists. |
| The OTLP schema was described twice. | One table, which a test compares with the official descriptors. Validating a span takes 102 to 175 ns, against 105 to 165 ns before (three alternating runs, shared machine). |
| One leader with a clock far ahead deleted every stored trace of its shards. | Expiry uses the time that a majority of the voters has reached. |
| A membership test failed twice in about 15 runs on busy cores. The status listed a voter as removed once the leader had applied that. If the leader stopped within a tick, the followers still counted four voters and never elected another. | The commit of a membership change is sent at once, and the status lists a member until all current ones have dropped it. |
