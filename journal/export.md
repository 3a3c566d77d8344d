# Export: failures and throughput

## Which failures belong to a trace

At a31326f, `ResourceExhausted` without `RetryInfo` discarded spans, and one trace that got HTTP 500 blocked its shard. OTLP calls
both non-retryable, but destinations also use them for overload. An empty request separates the two only in part, because a
destination may accept it without asking its back end.

| Option (by analysis) | Result |
|---|---|
| Follow the specification and drop | Loses spans in an overload. |
| Retry for ever | One trace blocks the export and then retention. |
| List the trace after a long timeout | Each bad trace holds a request slot for that time, and a longer outage still needs an operator. |
| List it after three attempts, and send it again automatically | Chosen. A wrong classification only delays the trace. |

The first test for `ResourceExhausted` passed at a31326f too: its overload ended before the halving reached a single span.

## Throughput

The target is 12,000 traces/s at 0.3 ms of CPU each. That rate needs 310 MB in flight at 250 ms. The limit of 16 requests of 3 MiB on
12 shards allows 23,400/s. `benchmarks/`, `-only export`, medians of three runs that alternated with a31326f:

| Version | HTTP, traces/s | CPU, ms | gRPC, traces/s | CPU, ms |
|---|---|---|---|---|
| a31326f | 1,110 | 1.80 | 1,090 | 1.90 |
| 93e373f: concurrent requests, UTF-8 checked instead of rewritten, whole resource groups copied | 20,700 | 0.58 | 6,300 | 0.79 |
| bc4c6fa: also up to 8 gRPC connections | 21,300 | 0.61 | 21,000 | 0.75 |

The three changes of the second row were not measured separately. The third row also includes changes to the store and the block
format. With one connection, gRPC may have been bound by the benchmark's destination, whose connection window is 4 MiB.

The rate is met and the CPU target is missed. A profile of the coordinators over HTTP, at 0.56 ms per trace on a shared machine:

| Part | Share |
|---|---|
| Decoding blocks into spans | 28% |
| Checking UTF-8 | 17% |
| The rest of assembly: span IDs, duplicates, chunks | 13% |
| Reading the store, and serving other nodes' reads | 15% |
| Writing to the socket | 9% |

Decoding, reading and writing alone take 0.29 ms, so the target leaves nothing for the two checks. Both are promises: no
duplicate spans, and requests that a strict decoder accepts.

A loop that skipped ASCII attributes without the generic field reader was slower in `BenchmarkHasValidUTF8`: 64 and 72 µs against 50 and
57 µs for 99 KB, on a shared machine. It was not kept. Not tried: checking UTF-8 on the agent as it pins, which moves that cost to
hosts even where no export runs.

## Speed

`cd benchmarks && go run . -only export`: 103 KB traces, 3 coordinators, 12 shards, and a destination that answers in 250 ms.
Median and range of three runs on a dedicated 32-core AMD EPYC virtual machine, at commit `bc4c6fa`.

| Protocol | Traces/s | Coordinator CPU per trace, ms | Peak RSS of a coordinator |
|---|---|---|---|
| OTLP/HTTP | 21,300 (20,500 to 21,500) | 0.61 (0.59 to 0.64) | 835 MB |
| OTLP/gRPC | 21,000 (20,500 to 21,000) | 0.75 (0.75 to 0.76) | 839 MB |

## Refused credentials

OTLP does not make 401 retryable. The export repeated it every 5 s for each request in flight. Dropping the traces would turn an expired
token into data loss, and a fixed pause of a minute made `TestOutageLosesNothing`, whose outage includes some 401 answers, time out.
The whole coordinator now pauses for as long as the refusals have lasted, from 2 s to a minute, and status names the error.

## Where encoding spends its time

`BenchmarkEncodeTrace` covers the path from a stored trace of 98 KB to a request. Shares of one profile, on a shared machine:

| Part | Share |
|---|---|
| Decoding the block | 40% |
| Checking UTF-8 | 31% |
| Scanning span IDs and times | 8% |
| Grouping spans, and copying them into the request | 9% |

The export's own copy is 3%, so nothing was changed. The target needs the UTF-8 check to move to where a block's distinct strings
are visible, such as the field codec; that was not tried. A first version of the benchmark repeated span IDs, which made the search
for duplicates decode the trace again and take 41%.
