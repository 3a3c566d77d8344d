# Deferral

A refused trigger loses its trace for certain, although the hosts could hold a whole storm. So a trigger that the coordinators cannot collect
now is committed and pinned, and collected later. [Architecture](../docs/architecture.md#admission) describes the result.

| Question | Chosen | Rejected |
|---|---|---|
| What is a grant? | A nameless trigger, whose key enters the feed again | A range of feed positions. A host does not know the position of a pin in a merged batch, a range cannot put a read or a rare name first, and each replay rule would exist twice. The cost is a second 5-byte key for each deferred trace. |
| Who knows that a trace is deferred? | The shard's log. No completion ends it before the grant. | The leader alone, whose completion of a late report could have removed a deferred trigger. |
| How does a draining host deliver? | It reports its pins, and the leader grants those traces first. | An upload of its own part alone, which needs a revision for a trace that the other hosts have not sent. It would shorten a drain in a large backlog. |
| How is the window shared? | Each led shard has an equal part. | One counter for the node, which a stalled shard would fill. |
| How long is the window? | 1 s of the peak rate | 2 s. A full window is a queue for the rare names too, which should be stored within 2 s. |
| What limits pins on busy hosts? | The pacer, now fed only by the hosts' lag | A threshold on the lag. [Admission](admission.md) has the oscillation that the pacer removed. |

A host's history matters when it pins, but the revision is written after the grant. The leader keeps, for each second, the latest start of
history that a host had reported, and the overwrites. A new leader has neither, and uses the history of the moment, which can only list more hosts.

`burst.yaml`, with three coordinators on one core of a loaded machine, one run each:

| Change | Not accepted, of 300,711 triggers |
|---|---|
| A least window of 4,096 traces, and a rate that counted every revision with spans | 51,518 |
| A least window in proportion to the processors | 78,539 |
| The rate counts returned credit, and a lagging host returns it only while most hosts are current; the core was less contended | 2,846 |

In the first two, the coordinators' own delay made every host look slow. That returned the credit, and each partial revision raised the rate, so the window
grew until answers timed out.

## At full size

One machine cannot show what a grant costs when 4,000 agents each get its key, or whether 9 coordinators can commit and answer 60,000 triggers/s while
they store a fraction of them. `fleet-brief.yaml` on 9 coordinators and 100 agent machines answers both. `fleet-ordinary.yaml` on 21 shows whether the
coverage log keeps the other traces complete and answered while hosts fail, and what it costs with 84 shards.

### The first run

`fleet-ordinary.yaml`, seed 17, 60,000 triggers/s, 4,000 agents on 100 machines of 6 cores, 21 coordinators of 8, at `60d6936e`. One run. It is not valid, because
1.9% of the spans were late: the median machine had 0.6 to 1 core stolen, and the worst 3.6.

| `dependency_error` | Measured |
|---|---|
| Offered; refused; deferred | 3,628,080; 659,329; 988,171 |
| Whole; with no gap; complete | 73.0%; 72.7%; 11.9%. Before the storm, 99.6% were complete. |
| Pinned, p50; answered, p50 and p99 | 0.55 s; 1.9 and 6.3 s |
| Stored per second in the peak, both names; time to drain | 41,913; 21.9 s |
| Coordinator CPU per trace; bytes received | 1,587 µs, 11 times the limit of 140; 57 KB |
| Median coordinator, cores: Retrace; kernel network stack; stolen; idle | 2.8; 1.2; 1.0; 2.8 |
| Mean time of a store write; of a Raft write | 498 ms; 4.6 ms |

One coordinator's profile has 46% in the event loops (13% writing revisions, half of that the search for gaps), 16% serving agents and HTTP, and 7% marking garbage.

Three things bound it, and none is the coordinators' CPU.

1. **The window.** 21 least windows of 4,096 traces, each held for the median 1.9 s, allow 45,000 traces/s, and 41,913 were stored. A window of 1 s of the peak
   rate cannot grow while a trace holds its credit for longer than 1 s. This is an inference from those figures: no run had another window.
2. **The hot hosts.** The sampled refusals came from them, and their machines had half their cores stolen. The report does not give the cause of a refusal. The pacer is the likely one.
3. **Two hot hosts on the plug-in's queue dropped 8,400,000 records.** That became an interval for the whole host, so nearly every trace listed one of them.

It also gave wrong answers, and all but the 210 traces that finished after the scenario's end concerned those two hosts: 8,001 confirmed losses with every span stored, 10 traces that
omitted a host, 1 that was `complete` without a span, and 1 undetected gap.

## The window and the hosts' lag

Three alternating runs of `production.yaml` at 120,000/s for 15 s with no faults, on a 32-core machine that ran nothing else but had stolen time:

| | Goodput per second | Stored per second in the peak | Coordinator µs per trace |
|---|---|---|---|
| `f4a6daf` | 22,602 (invalid), 88,899, 83,092 | Not reported | 241, 98, 105 |
| `ec384fb4` | 69,612, 120,007, 106,999 | 33,460, 120,407, 57,231 | 88, 82, 65 |

The second run of the new core was sustained and all complete. The other two had 203,535 and 1 violations, whose kinds were not recorded. Their drain of 14 s was shorter than
the backlog and the wait for a gap, so they were probably `unfinished`: a harder run with a drain of 65 s had none.

So the new core had two states. Once hosts lagged, a trace held its credit for over a second, the window could not grow, and nearly all triggers were deferred. That costs the hosts
more than a collection, so they lagged further, while the coordinators were idle. The window now grows with the lag, to four times at 0.5 s. One run each, the first pair beside other tests:

| Run | Window | Refused | Stored per second in the peak | Coordinator cores |
|---|---|---|---|---|
| `production.yaml`, 130,000/s on 28 cores | Fixed | 934,695 of 2,112,171 | 15,811 | 3.3 |
| | Grows | 15,662 | 100,111 | 8.9 |
| `burst.yaml` with 32 hosts and no faults, 8,000/s, three coordinators on one core | Fixed | 0 of 96,251 | 2,820 | 1 |
| | Grows | 316 | 2,184 | 1 |

It costs a starved coordinator 23%, because its own delay looks like lag. The first gain is larger, so it stays. Not tried: no growth while the node's goroutines wait for a processor.

## The second run at full size

The same scenario, seed and sizes at `d70327dd`, with `drain_s: 60`. It has the growing window and the [queue's fixes](bug-queue-overflow.md). It is valid and has no violation.
The machines were other ones, with faster cores (715 against 500 MB/s of SHA-512) and half the stolen time, so the two runs isolate no change.

| `dependency_error` | First run | Second run |
|---|---|---|
| Refused; deferred, of 3,628,080 | 659,329; 988,171 | 64,490; 733,001 |
| Whole with no gap; complete | 72.7%; 11.9% | 98.2%; 81.0% |
| Complete, of the unaffected that were triggered before 40 s; before 50 s | | 99.99%; 97.7% |
| Pinned, p50 and p99 | 0.55 s; over 1% lost | 0.33 and 1.9 s |
| Answered, p50 and p99 | 1.9 and 6.3 s | 1.6 and 6.1 s |
| Stored per second in the peak, both names; time to drain | 41,913; 21.9 s | 52,833; 13.8 s |
| Coordinator CPU per trace; bytes received | 1,587 µs; 57 KB | 1,093 µs; 56 KB |
| Median coordinator, cores: Retrace; kernel network stack; stolen; idle | 2.8; 1.2; 1.0; 2.8 | 2.6; 1.3; 0.5; 3.4 |
| Mean time of a store write | 498 ms | 132 ms |

Nearly all that is not whole was refused. The host that crashed at 62 s is listed by 646,498 traces, of which 646,197 are whole. A coordinator's restart at 30 s
left 99.99% of the next 5 s complete.

The coordinators are still 40% idle while they defer a fifth of the storm, and an answer takes 1.25 s longer than the pins. [A later run](answer-latency.md) measured that time. CPU per trace is 7.8 times the limit.
One coordinator's profile has 42% in the event loops (16% writing revisions), 19% serving agents and HTTP, 6% writing segments and 5% marking garbage. Neither the report nor the logs give the cause of a refusal.
