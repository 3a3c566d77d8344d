# The feed as the storm's main path

This changes three choices of [status-and-feed.md](status-and-feed.md). [node-clock.md](node-clock.md) has the batching, and
[fleet.md](fleet.md) the runs on many machines.

## Problem

Behind proxies 98% of traces need the feed, but it was built as an addition to traversal. On 4,000 agents and 42 coordinators a trace
took 1,780 µs of coordinator CPU. Every shard sent its own batches to every host and got its own acks, and walked all hosts
25 times per second to summarize them: `refreshSummary`, `GetExceptions`, `findSender` and `copyHosts` were 30% of its event loop. Each
host of a trace took a match, a request, a report and a release. Six nodes with 120 hosts used 3.4 cores at 150, 1,500 and 4,000
triggers/s alike.

Probes on `2ede818`, in µs per trace on 8 cores with 32 hosts:

| Probe | Result |
|---|---|
| A raw `flock`, and 3 shards instead of 24 | `storm.yaml` 194 to 154; 100 KB traces 1,559 to 1,239 |
| That, 6 shards, 40 ms frames, 160 ms segments and a loop on a 5 ms timer | `production.yaml` 285 to 205 |
| No second revision (wrong statuses, so an upper bound) | Coordinators 235 to 215 |
| No erasure coding and no second compression | 235 to 228 |
| No TLS | 1% |

## Choices

| Question | Built | Alternative |
|---|---|---|
| When does the key enter the feed? | At the commit. "Accepted" waits for the gateways' acks of that section. | Beside the proposal: not built. It saves the commit's time, a few milliseconds because the phases of a tick put the commit before the gateways' write. It would need positions that are not Raft indexes, and pins for triggers that never commit. The promise is the same: an accepted key has been written. |
| How does a gateway confirm a write? | By the combined ack, at most 250 ms after it | A separate message after the socket writes: not built. The ack arrives anyway, and is stronger. |
| How is a lost message detected? | It is not: a session loses none until it ends, and a new one starts with a replay | Numbered acks with counts of reports. They cannot be combined, because each is about one shard. |
| When does a host send its coverage? | After a change. The start of its history is reported an eighth of its age late, so that it changes rarely. | In every ack, which was most of an ack's bytes |
| What does a late span cost? | One report, if an exact cache of the last second's keys has its trace | Listing it for the leader, because the Bloom filter of older keys matches 1 to 10% of other traces. Plug-ins export 200 ms late, so that was the common case. In `production.yaml` a coordinator now sends 762 pin requests for 100,000 traces. |
| Releases | One for each pin, in the next frame of the feed | Cumulative: not built. One waiting trace would hold all later pins of its shard, and a release is 4% of the event loop. |
| Who reads the links between spans? | The leader | The agent: not built. The scan was 8 to 9% of a coordinator in `production.yaml`, and now [skips most hosts](#the-event-loop). The leader must keep its scanner for stored spans, because a new declaration applies to them, so the logic would run in two places to save about 3% of one machine. |
| How does a waiting trace get its status? | A second revision | From the committed coverage: not built. The probe above bounds the gain at 8%, and search, export, backup and retention would each need a case for a status that changes with no write. |

## Coverage

A host with no exception counted as verified, so whatever forgot an exception made a trace `complete`: a repeated trigger, a
registry that purged a dead host, a new leader. Four patches carried exceptions along in each trace. Now a new leader starts with no host
verified, and the shard's record keeps what silent and departed hosts had proved.

- The record lists only those hosts. With all hosts it would be 4,000 entries after every rollout, and a host that answers proves its coverage
  again within one round trip.
- A status uses the leader's current state, not the last committed record. Waiting for the commit would add up to a second, and
  an older record only has less proof.
- First attempt at the power loss of all nodes: "a buffer that never had the feed is no older than the last commit", for each host and
  term. The seeded simulation failed at the second election, when those buffers had had the feed. The record now keeps that time.
- First attempt at "known since": ten minutes before the first record. A span with a wrong clock in the first second of a buffer has no
  earliest start, so it listed forgotten hosts on a new cluster. A shard with an empty log has forgotten nothing.

## Folding

A busy leader queues the encoded reports of a trace and applies them together. That replaced a custom hash table, three levels of prefetching
and inline arrays ([traversal-cache-misses.md](traversal-cache-misses.md)), about 260 lines. I expected a third less time in the event
loop. Two simultaneous runs on a saturated machine showed no difference (83 and 86 µs per trace): the misses moved from the
trace's records to its map entry, its queue and the second read of each report.

Folding on a fixed timer folded most traces twice under load. The fold now waits until the responsive hosts have acknowledged the trigger's section.
A trace frees its records as soon as its revision is encoded, so the next trace reuses them while they are in the cache. Reminders queue like reports:
on 21 coordinators, a new leader of 20,000 traces had restored a parked trace for each of its 21 pins, and sent up to 210,000 pin requests/s.

## Faults in the first version

| Found by | Fault | Rule now |
|---|---|---|
| A model of the event loop: of 30,000 traces with gaps, none finished after one pause of 1 s | A tick of over 250 ms was taken for a pause of the process, which set all their timers to one instant again. | A tick fires at most 1,024 timers. |
| Random faults, seeds 2003 and 2004: 252 accepted traces were overwritten | Acceptance waited only for gateways with a session, and a new leader has none. | It waits up to 2 s for hosts that are not synced. |
| Seeds 7, 1129, 2001 and 2002: hosts were wiped seconds after acceptance, during an outage of the coordinators | The leader held fetched spans for 2 to 10 s to save a revision. | A node that is not busy holds them for 250 ms. Only storing before the answer would close the window. |
| Reading the code | A host's clock that ran fast moved the shard time, and each correction replayed the feed to all hosts. | Only the ack of a replay corrects the clock. |

## The event loop

In `production.yaml` at 116,000/s the event loop was 44% of a coordinator. At 150,000/s it fell 1 s behind in each mark phase of the garbage collector.

Two builds ran at the same time on 6 cores each for 20 s with no faults, and then swapped their cores. Each cell has both runs. The builds differ only in
`traversal`, `evidence` and `feed`, which are those of a1f6b9d and 9a79bbc. The event loop's time is from a profile of one coordinator, of under 300 samples.

| Traffic | Coordinator µs per trace, before | After | Event loop s, before | After |
|---|---|---|---|---|
| `production.yaml`, 32 hosts, 28,000/s | 65; 65 | 59; 62 | 2.27; 2.62 | 1.85; 2.18 |
| `fleet-production.yaml`, 48 hosts, 17 for each trace, 9,500/s | 179; 179 | 171; 166 | 2.16; 1.91 | 1.73; 1.57 |
| `storm.yaml`, 32 hosts, 32,000/s | 41; 42 | 39; 41 | 1.45; 1.60 | 1.25; 1.53 |
| `full-size-traces.yaml`, 32 hosts, 2,500/s for 10 s | 436; 384 | 435; 391 | 0.45; 0.25 | 0.35; 0.47 |

Single changes were also measured by a temporary test that replayed one shard's recorded triggers and reports into the engine. Its times vary by up to a half on a shared machine.

| Change | Result |
|---|---|
| A call record of a counted host stands for its span, and a closed trace is stored with no scan (2d74ec9) | 261 to 255 µs per trace on the fleet's shape; 85 and 87 to 84 and 86 on `production.yaml`. Replay of the fleet's shape: 43 to 33 µs. The status, facts and span count of all 86,447 replayed traces were unchanged. It hid one gap: a host that injects its inbound context names its caller's span, which may be absent. Such a host is now scanned; the replay was not repeated. |
| First version of that: only for a callee with the call ID in its `tracestate` | The scan fell only from 35 to 30% of the engine, against 22%. The simulator's stock spans have no `tracestate`, so their callers, which have the most spans, were still decoded. |
| A parked trace is one encoded record (339c66f) | 5.3 to 2.6 heap objects and 1,238 to 1,115 bytes per trace |
| Queued reports are a linked list in slabs (74b4533) | Within the replay's noise alone. With the previous change and both removals below: 65 and 61 to 62 and 59 µs, and 8% less resident memory. |
| Reports queue until three quarters of the data budget, and from half of it they only fold sooner (a4ddaaf) | Replay with an 18 MiB budget: 77-81 to 52-60 µs on the fleet's shape, and 23-31 to 19-27 on `production.yaml`. A leader that had fallen behind had applied each report on arrival. No run above reaches that load. |
| Probe: at such a load, apply each report but review the trace on its timer | About 5% of the engine. Not kept. |
| Probe: queue a report without decoding it, as an upper bound | 2 to 14% of the engine on the fleet's shape, and none on `production.yaml`. Not built: the report's offsets would have to move to its start. |

Summaries by the agent stay unbuilt. The remaining scan is a fifth of the engine, and a summary would move that work to the hot agents and add about 20 bytes to each span.

## A second search for CPU

No step paid. In `production.yaml` at 40,000/s the event loop is 38% of a coordinator, system calls are 23% and the store's compression 11%. The simulator's own reads are 5%, and 13% on the
fleet's shape at 9,500/s. Counters showed no repeated work: a trace takes 1.02 folds, 1.00 assessments and 2.00 revisions.

The builds replayed one shard's recorded input ten times while they shared one core, so that they met the same noise. Each cell is the range of the change in the engine's time, over four cores.
The engine is about a third of a coordinator.

| Change | `production.yaml` | Fleet's shape | Outcome |
|---|---|---|---|
| A timer wheel of 10 s, which saves a review (dcd69b4) | -2 to +2% | -1 to 0% | Reverted |
| A direct-mapped cache before the map of traces (089524c) | -3 to -1% | -1 to 0% | Reverted |
| The service name is read once for each resource (1c0cf33) | -3 to -1% | 0% | Reverted |
| Probe: only the first fields of a report are decoded before it is queued | -3 to 0% | -6 to -3% | Not built. The fold would have to handle a malformed report. |
| Probe: no prefetching of the queues | 0 to +5% | +2 to +4% | It stays. |
| Probe: no prefetching for timers and commits at all | +5 to +11% | +4 to +8% | It stays. |
| Probe: after a gap, all spans are scanned at once | +1 to +4% | +10 to +12% | The intermediate step stays. |

Two clusters then ran at the same time on the same 8 cores, with 18,000/s of `production.yaml` each, or 5,000/s of the fleet's shape. The cells are coordinator µs per trace.

| Comparison | `production.yaml` | Fleet's shape |
|---|---|---|
| b95b940 | 66; 62; 64 | 219; 215; 229 |
| a8c040f, with the [corrected period](fault-testing.md#periods-that-started-too-early) | 68; 67; 64 | 225; 221; 218 |
| Probe: from two revisions to one, with no wait for the status (one pair) | 72 to 61 | 233 to 191 |

The probe overstates what a status from the committed coverage would gain. It also ends the simulator's polling 6 s sooner, and keeps no waiting trace. From the profile I estimate
about 7% for the second revision itself. That is still the largest step that is left, and it needs changes to search, export, backup and retention.

## Size

The target for `traversal`, `evidence` and `feed` is 3,000 lines. They have about 5,100, and their tests execute 97% of the statements. Two mechanisms were removed:
the hash tables of the feed's log, which repeated a Bloom filter and a lookup in the store (88c50e4), and the adaptive credit of pin requests (342610c). The selective scan added more than that.
The chunks of the feed's log were removed later (1f9e9f7), and the corrected period added as many lines.
These were considered and kept:

| Mechanism | Reason |
|---|---|
| The queue of reports, and prefetching | Both pay in [acceptance.md](acceptance.md). |
| Queued matches | A coordinator at 116,000/s sent 69,535 pin requests for 658,285 traces. |
| The cap on the fetches from one host | A host with a slow uplink still answers the feed, and could reserve the whole budget. Not measured. |
| The copy of held spans out of their frames | A late span is held for up to 3 s, and would retain a frame of up to 256 KiB. Not measured. |
| The span links of a parked trace with a gap | Each late export of a stock SDK would read the trace from the store. Not measured. |
