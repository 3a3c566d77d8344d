# A hot host, and the cost of ingest

**Problem.** One lock covers the ring and the pins, so a host is bound at about one core. The goals were twice the rate of `f4a6daf` on `single-hot-host.yaml` and `large-spans.yaml`, and
0.10 core (queue) and 0.15 core (gRPC) at 50 MB/s. All four are missed.

All figures are from 4 cores of a 32-core EPYC whose other cores were fully loaded. Equal runs differed by up to 40% in CPU time. The reduced scenario is `single-hot-host.yaml` with one coordinator, 2 hosts and one host
per trace, so the hot agent has less work per trace than in the full one.

## Where the time goes

The wrong guess was that ingest delays the pins of a hot host. In a run of `fleet-ordinary.yaml` with 4,000 hosts, a hot agent took 0.22 core, 58% of it for ingest, and no hot host was among the four with the highest mean time to pin.

In the reduced scenario at 80,000 triggers/s, the agent took 0.88 core, or 11 µs for each trace:

| Part | Share |
|---|---|
| Matches of the feed: lookup, copy and report | 29% |
| Ingest, with compaction | 21% |
| Provisional pins | 12% |
| Releases, half of it reads of the spill file | 8.5% |
| Sockets, the trigger table, the scheduler and the rest | 30% |

No function has over 5%, and the largest are cache misses. The lock was held 60% of the time at 75,000/s, and 85% once the ring had wrapped. `GOMAXPROCS` of 1, 2 and 4 gave 0.89, 0.88 and 0.79 core, so moving between cores costs nothing measurable.

Past capacity, goodput falls by 15% or more. A late pin reads fragments in place of the recent log, and the spans of refused triggers shorten the history to 1 s.

## Changes

| Change | Its own result |
|---|---|
| In a storm, the provisional pin of a young trace is only a slot (`pin/postponed.go`) | At 60,000/s, alternating: 0.64, 0.58 and 0.70 core before; 0.59, 0.53 and 0.50 after. Pin p99 95, 91 and 120 ms to 86 in each. No gain was measurable past capacity. |
| Trigger results prefetch their slots and pins, and lookups prefetch further along a chain of fragments | The lookup of a result's pin fell from 2.7% to 0.6% of the samples. Not timed alone. |
| Events and lines are decoded once, before the lock, and prefetch the table of open visits | That table fell from 1.7% to 0.8%. Parsing a plug-in's lines, 5% of its agent, left the lock. |
| Queue spans skip the search for resent copies | Request histories fell from 6.9% to 3.6% at 50 MB/s. |
| gRPC frames are not cleared | It removes 3.3% of the samples. |
| The ring retries the field codec after up to 255 fragments, not 31 | It was 1.5 to 2.5% on spans that it does not suit. Not timed alone. |

Two alternating runs of 20 s at each rate:

| Offered | `f4a6daf`: complete; agents' cores | Now |
|---|---|---|
| 60,000/s | 99.7% and 98.7%; 0.76 and 0.77 | 100% twice, sustained; 0.59 and 0.62 |
| 75,000/s | 100% and 97.9%; 0.81 and 1.07 | 100% twice, sustained; 0.73 and 0.80 |
| 90,000/s | 71.9% and 72.5% | 72.6%, and 34.5% in a run whose queue overflowed |

At 50 MB/s the last four changes are below the noise: see [host-cost.md](../docs/host-cost.md).

## Designs for several cores, none built

| Design | Estimate from the shares above | Why not |
|---|---|---|
| Compression and validation on other cores | Nothing for these scenarios | Their payload is random, and validation is outside the lock already. With real spans, one core ingests over 500 MB/s. |
| Partitions by service | Nothing | A hot host has one heavy service, and a trace has one pin. |
| Partitions by trace ID, each with its own lock | At most 1.5 times | Only ingest would overlap with pins. The uplink's mutex covers all pins, reports and triggers. |
| Those partitions, with each frame split among threads | Over 2 times with four | It needs a ring, an arena, a spill file and two sets for each partition, a migration of live pins, and an uplink that merges their reports and acks. A frame would wait for its slowest thread, which is worst on the starved machines where hot hosts did lag. |

## What stands in the way

- **`single-hot-host.yaml`:** 8 to 11 µs of mostly dependent cache misses for each trace, under the lock. Twice `f4a6daf` needs the last design.
- **`large-spans.yaml`:** history, not CPU. With 6 hosts and 66 MB/s the hot agent took 0.1 core, and the buffers of large spans are pooled already. At 813 MB/s a hot host's 256 MB hold 2.3 s of random payload, and requests last up to 4 s
  ([one-compression.md](one-compression.md#hot-hosts-and-large-spans)). Freeing the pages of pinned large spans early would help only where nearly every request is triggered.
- **0.10 core from the queue:** MinLZ is 27% of the agent, copies 8%, validation 9%, the rest of compaction 15%, and nothing else exceeds 5%. The faster level of MinLZ costs history.
- **0.15 core over gRPC:** on one thread, the ring and validation are 53% of 0.22 core. grpc-go and the kernel are the rest, with three copies of each byte before the agent sees it. A second thread adds about a sixth, in wake-ups.
