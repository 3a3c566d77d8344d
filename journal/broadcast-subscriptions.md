# Storms from stock SDKs

## Problem

A trace from stock SDKs has no breadcrumbs, so every host must be asked about it, and asked again while its spans may still
arrive. Passes are at most half of the shortest span history apart. The hot hosts of `fleet.yaml` hold about 3 s, which gives
6 passes and the last one at 36 s. At 60,000 triggers/s and 4,000 hosts that is 6.7 GB/s, or 1.7 Gbit/s out of each of 32
coordinators.

## Options

The figures are calculated for that storm. Only the chosen rows were built.

| Option | Fingerprints per trace and host | GB/s | Outcome |
|---|---|---|---|
| Repeat the fingerprint in every pass | 7 | 6.7 | The previous design. |
| Middle passes only to hosts with a short history | 3 | 2.9 | Spans that arrive just after the first pass are pinned 6 s late. |
| No first pass for hosts with a long history | 2 | 1.9 | A host that dies in those 6 s may be only a warning, which weakens the promise of no silently partial trace. |
| **Hosts remember a fingerprint for 8 s and report arrivals** | 2 | 1.9 | Chosen. |
| **The same, sorted and Rice coded** | 2 | 1.5 | Chosen. Measured: 3.1 bytes per fingerprint, 7.4 ns to decode one. |
| Remember for 37 s, which covers the last pass | 1 | 0.75 | Five times the filter, and repairing one host would take 7 MB. |
| Fingerprints of 24 bits | 2 | 1.0 | Both of the ring's indexes would need another filter. |

A host keeps its subscriptions in a Bloom filter with two generations, of 1 MiB for a small buffer. An exact set would need
2 to 4 MB in this storm, and a rule for overflow. The filter only reports more false arrivals (2.5% per full generation),
which the leader ignores.

An arrival is reported once, so a lost message must not go unnoticed. Replies are numbered, and one counts as proof only if no
reply and no pass is missing since a full broadcast. The first design let the affected traces broadcast again. One lost
gateway would then have sent 6 s of fingerprints to all 4,000 hosts, at the worst moment. Now only the host with the gap gets them.

A pass no longer costs bytes for each waiting trace, and gateways batch the replies, so the interval at 4,000 hosts went from
400 ms to 200 ms.

## What each change gained

The runs were on a shared machine, one each, and scaled to keep the load of one shard or of the hottest host.

| Change | Before | After |
|---|---|---|
| Subscriptions: pin latency p50, 10,000/s on one shard | 1,130 ms | 150 ms |
| Clear a trace's inline chunk list when the list moves: network frames in the live heap | 141 MB for one shard | 38 MB for two |
| Pins that a 32 MB host holds before triggers are refused (calculated; the hottest host held 77,000) | 50,000 | 126,000 |
| Keep young OTLP summaries: incomplete traces after a leader is paused, 13,900/s on 6 shards | 1,149 | 0 |
| Leave resumed traces out of the admission backlog: refusals after a failover, 1,880/s of 19 hosts each | 1,444 | 547 |

The pin limit alone would have failed the fleet storm, because an OTLP pin lasts 7 s.

## The whole storm

`storm.yaml --set ingest=otlp --set drain_s=45` on a 32-core machine that ran nothing else, alternately before (`87fff56`) and
after (`8521b89`, then `5f77639`). The later commits include other work on agents and the store. A star marks the first run on a fresh machine.

| Seed | Offered/s | Storm name complete: before, after | Pin p99 ms | Agent and coordinator cores | Coordinator RSS, GB |
|---|---|---|---|---|---|
| 311 | 60,000 | 93.24%*, 100% | 1,408, 279 | 21.4, 16.5 | 6.7, 5.4 |
| 312 | 60,000 | 100%, 100% | 1,200, 268 | 19.1, 14.4 | 6.4, 5.8 |
| 313 | 60,000 | 98.97%, 99.87%* | 1,381, 347 | 20.3, 17.9 | 6.6, 6.3 |
| 314 | 90,000 | 68.23%, 97.95% | 1,300, 925 | 20.2, 20.8 | 7.4, 8.6 |

An earlier first run, of `f818609` with a short drain, gave 99.76%. In both first runs the refusals came in one burst about 20 s into the
storm, while the heaps still grew. The likely cause is the machine's slow supply of untouched memory, but that was not proved. The live
heap is 1.2 GB for two shards, half of it traces and members, and `GOGC=200` triples it. That was not reduced.

## Proof after a failover

A new leader resumes traces that are up to 7 s old. One host with 4 s of history then makes nearly all of them
`history_expired`, which is 0.17% of the fleet storm with 32 shards.

| Option | Why not, or why |
|---|---|
| Replicate how far the old leader's proof reached | The new leader needs a lower bound for that time on its own clock, and an exception for each trace with an unanswered host. |
| Hosts vouch for the old leader's subscriptions | A Bloom filter cannot prove that a fingerprint was subscribed, and the host does not know whether the first pass was in time. |
| Hosts keep the fingerprints of evicted traces | 1 MB more heap and a second kind of match. With whole trace IDs, 3 MB outside the budget. |
| The ring keeps summaries with OTLP spans for up to 12 s, in up to a quarter of the pool (chosen) | No protocol change, and it survives a restart. The spans of such a host last up to 23% less. |

With three hosts at 3.2 s of span history, 3 of about 12,000 resumed traces were incomplete.

## Bugs that this work exposed

- A reply that arrived after its pass had timed out made the host a member, and that same pass then counted as proof that the
  host had held nothing. If the host overwrote the trace before the pin, the trace was `complete` without it. A member now
  keeps the sequence of its first match. Reading the code found it, and a script reproduces it.
- A lost message now costs a host two passes, and two seeded schedules with random loss ended `unreachable` although no host
  was down. A trace needed one pass that all hosts answered, and after 35 s it got one attempt. A host may now answer any
  repetition of the final pass, and responsive hosts get 10 s. 160,000 schedules then passed.

Without the check of reply numbers, the simulation fails at seed 616 with a silently partial trace.

Of 361,000 further schedules, seed 1011139 failed, as it did without these changes. A proxy repeats an asynchronous call on a
host that is already a member, after the trigger, and that host's update is lost with no reconnection. The trace was
`complete` before the new visit had written a span, and gained it in a revision. Asking every member again would double the
pins of all traces with a proxy, so the leader does that only if an indirect call was still in progress when they answered. An agent
also sends its pending updates before a broadcast reply, which could overtake them. A retry that starts after the final pass
still adds a revision.
