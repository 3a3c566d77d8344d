# Trigger rules and redaction

Goal: ten rules add at most 20% to ingest. That is 400 ns for each span at the OTLP target, and 200 ns at the Go
library's. All figures are from a shared machine.

Rules run at ingest, on the fields that validation has already read. Running them later from the ring would decode every
span again. `BenchmarkEvaluateSpan` uses ten rules of all kinds, six of which read attributes:

| Version | Per span |
|---|---|
| No rules (only the history for `last_requests`) | 14 to 19 ns |
| One shared pass that splits every attribute and compares keys of equal length | 516 to 708 ns |
| Start at the first attribute; skip a key by its length and last byte | 297 to 476 ns |

On a whole agent at 50 MB/s over gRPC, in dry run, the rules raised 0.41 and 0.42 cores to 0.44 and 0.48 (10%). After
ingest became cheaper, one run at load average 110 gave 0.24 and 0.32 (32%). So the goal is borderline for OTLP. By the
per-span figure it is missed for the library with this rule set, which was not measured on a whole process. The next step
would be to select attributes during validation, which removes the second pass.

## Fixed memory

Span names and attribute values have unbounded cardinality. Percentiles use a DDSketch for each of 1,024 operations, in a
set-associative table that evicts the least used; with least recently used, a stream of unique names would evict every
real operation. Rare values use a count-min sketch, and repeated calls a 2 MiB table of hashes.

A threshold at the sketch's estimate would match every span of an operation with constant latency whenever the estimate
is low. The threshold is the estimate's upper bound.

## Redaction

Two keys, two patterns and card numbers cost 4.9 µs for each span, over twice the whole ingest budget. So redaction
runs at pin time, and for forwarding on the sender's goroutine. All matches are found in the original text and then
merged: applied in sequence, `token=\S+` would remove the first group of a card number and leave the other twelve digits.

## On a dedicated machine

Ten rules add 0.06 to 0.07 core at 50 MB/s when every span is a server span: 35% over gRPC and 43% from the library. The goal is missed.

| Change | Result on the shared machine |
|---|---|
| The selector splits a value only on demand, and stops at the last attribute | Median of 472 ns against 522, in 7 alternating runs with overlapping ranges |
| Request histories are updated in batches of 1,024 | No change in the benchmark, whose table is cached. They were 9% of a whole agent's profile; the gain there was not measured alone. |

What remains is the second pass over the attributes (38%), the cache miss in the table of repeated calls (10%) and hashing (9%).

## A third attempt

User CPU of `BenchmarkEvaluateSpan` with ten rules, builds running at the same time on one core, three runs:

| Version | ns per span |
|---|---|
| Before | 226, 221, 276 |
| Percentile samples added in batches of 64; XXH3; rules in one slice | 215, 207, 263 |
| The selector stores the value while it has the offsets | 203, 199, 237 |

Batching halved the sketch's share of a whole agent's profile, which the cached benchmark does not show. A separate loop that only
skips other keys gained nothing. On the dedicated machine ten rules now add 0.040 core instead of 0.053 to 0.057: 22% over gRPC and 31%
from the library, so the goal is still missed. Selecting during validation was not built, because agents without rules would pay for it.

## Outside the buffer's lock

Rules now run after each 32 KB chunk is stored, so a heartbeat waits for one chunk at most. A pin still waits for the drain that precedes it.
They also read array elements and the attributes of events and resources, and `matches` uses the [DFA of redaction](redaction.md).
Together that gave 346 ns (320 to 414) against 384 (373 to 396) in three alternating runs: no measurable change.
