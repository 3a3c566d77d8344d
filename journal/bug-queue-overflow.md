# Wrong statuses when a producer queue overflows

**Problem.** In `fleet-ordinary.yaml` at 60,000 triggers/s, the queues of two hot hosts overflowed for 50 s. Half of the CPU time of their machines
was stolen, 0.6 of 6 cores was idle, and the generator was up to 2.4 s late. A 1 GB agent gives its first queue 18 MB, which lasts about 0.3 s at that rate.
The checker found four kinds of wrong answer.

| Answer | Count | Cause | Change |
|---|---|---|---|
| A confirmed loss with every span stored | 7,999 | A dropped start, call or end counted as a lost span. | Only the span count of an end confirms a drop of the client. With a slowed agent: 1 to 178 per run before, none after. |
| No report at all (found by a test) | | A dropped end with no start, such as a link's, was ignored. | It is an unconfirmed loss. |
| `gap: none` with an absent span | 1 | Inferred from the workload: the host had two visits, one of them a second delivery. A span of a visit whose start and end were dropped cancels an absent span of the other in the host's counts. | None, except that the lane overflows less often. See below. |
| An unlisted host | 11 | Inferred: all at the start of an overflow. In each sample the host lacks a delivery that another one hides. The late service wrote and dropped it after the request's period. | The loss starts 3 s before the first drop. |

**The unlisted host.** With 12 hosts and a slowed hot agent, it appeared only after the hot service was delayed by 700 ms: in 2 of 5 runs before these
changes, and in none of 5 after them. Four of those five had no loss of all traces, so the runs do not isolate the effect of the 3 s.
The coverage log does not move a loss before what the host had already proved, so the 3 s help only as far as the host's proof lagged. In the large run a hidden
backlog should have held it back by over a second. Withdrawing earlier proofs was rejected: every loss would revoke `complete` statuses that have been exported. A visit
that starts after the proof has passed its request, and is dropped without a mark, stays invisible.

**The cancelled counts.** Making the gap `suspected` for each counted host that is listed with `spans_dropped` was built and removed. Every restart of an agent lists
that reason, so all whole traces through a restarted host would raise an alert. It needs an exception that tells dropped records from closed OTLP ports.

**Why the loss concerned all traces.** The lane was read once per pass, and a pass over a full queue outlasted it. The reader now takes one chunk of the lane after
each chunk of a subqueue. With 110 MB/s of spans and an agent that runs a tenth of the time, three runs each, of 8,490 traces:

| Lane | Runs with a loss of all traces | Complete traces |
|---|---|---|
| Once per pass | 2 | 5,419, 3,184, 1,743 |
| After each chunk | 0 | 5,864, 5,712, 5,617 |

A lane that fills while the agent does not run at all still gives such a loss.
