# Searching by a service's errors and durations

The index has one error flag and one duration per trace. So `service=payments&has_error=true` listed every failed trace in which
`payments` took part, and an operation with `order=slowest` was sorted by the durations of whole traces.

| Option | Result |
|---|---|
| A term per failing service, and a duration column per operation | Not built. It adds work to every pinned span and bytes to every header, and stored traces would still need their spans read. |
| Read the spans inside each shard's search | Not built. It could save the transfer between nodes, but needs its own memory reservations, which the batch read already has. |
| Take candidates from the index, and read them with the batch read | Chosen. The write path and the formats are unchanged. |

A span fails only if its trace has an error, and lasts no longer than its trace, so the index loses no match. Batches start at the page
size and grow fourfold to 1,000. For `order=slowest` the first batch is the slowest traces. If a shorter trace could still hold a
slower span, the search continues in order of time, with the last match's duration as the index's lower bound: each further batch in
order of duration would scan the whole index again.

30,000 traces of 4 spans, three coordinators on 6 cores of a shared machine, three runs each. These show orders of magnitude only.

| Search for 50 results | Traces read | Time |
|---|---|---|
| `order=slowest`, without a service | None | 9 to 10 ms |
| A service and a duration that every trace meets | One batch | 9 to 11 ms |
| A service and a duration that the index cannot rule out, and no span meets | All | 560 to 710 ms |
| A service and `order=slowest`, all traces equally long | All | 570 to 740 ms |

The worst case is a fast operation in slow traces: it reads every trace of the time range. After 10 s, a search by time returns a short
page with a token, which is still exact. A search by duration has no exact partial answer, so it fails and names the range that it covered.
An index of durations per operation would remove that limit.

Traces stored by `a31326f` and by `2ede818` gave the expected errors and order when the new binary opened their data.
