# History by service

**Problem.** On a host with thirty pods, one service at 20 MB/s cut the history of all others from 251 s to 1.5 s, and no metric named it. The ring was one queue in order of arrival.

## Options

Only the last was built, so the others have estimates.

| Option | Why not, or why |
|---|---|
| Drop or sample the heavy service's input | It loses spans that a trigger may need within milliseconds. |
| One buffer for each service | A trace that visits two pods has one summary, one pin and one report. Fixed parts also waste memory on a host with one service. |
| Copy light traces from the tail to the head | It is fair for any number of services. But a block names its sources by position, so each copy decodes and encodes it again: up to half of the pool on every lap, which is 1.5 s. All fragments of a trace must move together. |
| Several span logs with one summary log | The oldest light fragment holds the summary log's tail. Behind it, 4,000 heavy fragments/s for 251 s are 100 MB. |
| **Three tiers, each a span log and a summary log, over the one page pool** | Each tier is the old queue, so its invariants stay. No byte is copied again. A host whose services have similar rates uses one tier, and pays a counter per span. |

## Decisions, and the versions that failed

- **Classes are absolute.** A service is medium if it alone would fill the pool in 10 minutes, and heavy at 16 times that. With classes relative to the heaviest service, a newcomer
  takes the tier that holds everyone's history.
- **The lowest class that is present uses the base tier.** First only a host's single service did. Two equal services then both moved up, and lost 1.3% of an 8 MB buffer to the pages of further logs.
- **A class lasts 10 minutes.** The first version left a class at half its rate. The SIGKILL test, whose writer sends a burst each minute, then wrote the start of each burst to the lower tiers, until
  those held the majority and the quiet service lost its oldest trace. The cost: after one burst, a service shares the heavy tier for 10 minutes.
- **Lower tiers get at most half.** Equal bytes for each of 30 services would leave the host's main service 2 s of a 1 GB buffer, so that idle pods could keep 10 minutes. Half also keeps the
  premise of the pins: at least a third of the pool is written between a record's compaction and its eviction.
- **Protection starts at a lighter service's first span.** Otherwise the first span of a sidecar would protect the main service's own old blocks in the base tier, and halve its history for 10 minutes.
- **A trace only moves up,** and the eviction of its higher fragment retires the lower ones. Otherwise an older fragment would become the newest, the trace's counts would fall, and a pin would skip new records.
  Keeping a trace in its first tier needs no retirement, but one endless trace of an importer would then flush that tier.
- **A position holds its tier** in bit 56. That costs about 8 bytes for each fragment above the base tier, and no reader needs a second argument.
- **The higher indexes are on the heap,** 0.9 MB each for 64 MB and 8 MB for 1 GB, and exist only while their tier is used. In the file they would cost every 64 MB host 7% of its history. A takeover rebuilds them.
- **The table of services is in the file,** so a service that is silent after a restart keeps its history. It first took a page from the 40 of an 8 MB buffer, and now has one entry for each 160 KB.

## Result

With an importer at 15 MB/s in 64 MB, the 10 s old trace of a second service was lost before, and is `complete` now. The importer keeps 2.1 s. In the tests of package `buffer`, 29 quiet services keep all
of 80 s beside a service that wraps the ring every 3 s, also across a restart.

## Other limits

| Limit | Before | Now |
|---|---|---|
| `max_per_second` | One token bucket for each rule. The heavy service took the tokens, and its skipped matches became the weight of other services' triggers. | Each service also has an equal share, which may overdraw that bucket. With 500, 50 and 2 matches/s and a cap of 12, the last gets all its triggers, and each sum of weights is exact. |
| Memory for requests | A sender that sent one byte in each 0.5 s kept its memory for 20 s. | A stall is 0.5 s for 64 KiB. Large requests leave a quarter of the pool. |
| Producer queues | Sizes fell with the order of connection. With 1 GB, the thirtieth process dropped 149,385 records in 4 s at 47 MB/s. The eleventh dropped none. | The first 33 get at least 420 KB, from the heap's budget. The last three dropped nothing. |
| Pin space | Admission already refuses by name and then by service. | Unchanged |

## What still stands in the way

- The set of overwritten traces is one queue. After 700,000 heavy traces (64 MB), the host cannot prove that it had no earlier part of a quiet trace, so that trace is whole and `incomplete`.
- A breadcrumb has no service. A fragment with only the start of a long visit goes to the base tier, at about 80 bytes each.
- The services of one class share one history, and their rates can differ by 16 times, or by any factor in the heavy class.
- A queue cannot change its size, so an idle first process keeps half of the budget. That needs a lossless change of queue in all four clients.
