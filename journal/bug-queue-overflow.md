# Wrong statuses when a producer queue overflows

**Problem.** In `fleet-ordinary.yaml` at 60,000 triggers/s, the queues of two hot hosts overflowed for 50 s. Half of the CPU time of their machines
was stolen, 0.6 of 6 cores was idle, and the generator was up to 2.4 s late. A 1 GB agent gives its first queue 18 MB, which lasts about 0.3 s at that rate.
The checker found four kinds of wrong answer.

| Answer | Count | Cause | Change |
|---|---|---|---|
| A confirmed loss with every span stored | 7,999 | A dropped start, call or end counted as a lost span. | Only the span count of an end confirms a drop of the client. With a slowed agent: 1 to 178 per run before, none after. |
| No report at all (found by a test) | | A dropped end with no start, such as a link's, was ignored. | It is an unconfirmed loss. |
| `gap: none` with an absent span | 1 | Inferred from the workload: the host had two visits, one of them a second delivery. A span of a visit whose start and end were dropped cancels an absent span of the other in the host's counts. | An overflow in the period makes the counts of its host suspect. |
| An unlisted host | 11 | Inferred: all at the start of an overflow. In each sample the host lacks a delivery that another one hides. The late service wrote and dropped it after the request's period. | An overflow counts for every trace that is still watched. |

**The unlisted host.** With 12 hosts and a slowed hot agent, it appeared only after the hot service was delayed by 700 ms, in 2 of 5 runs. The host had proved
the period truthfully, and the visit came later. A late span would have added a revision, but its loss was dated after the period.

| Option | Outcome |
|---|---|
| Start the loss 3 s before the first drop | Built and removed. The coverage log moves no loss before the host's earlier proof, so it helped only while that proof lagged. No constant bounds how late a visit is. |
| Withdraw 10 minutes of proofs at every loss | Not built. Each restart of an agent would revoke the statuses of a whole storm. |
| Keep the IDs of dropped visits in the client's heap | Not built. That memory is bounded too, so it only postpones the case, and released clients lack it. |
| A client's own drop applies to each trace until its `watched_until` | Chosen. It is the time for which a late span is promised a revision: 10 s in a storm, and otherwise 10 minutes of at most 131,072 triggers. |

The agent marks such an interval as an overflow. A loss that a client carries over from its earlier queue is none, so a lost buffer costs what it did.
The mark needs no new field in a manifest, because the watch follows from two stored times. It costs a search by status, and the export, a pass over the
revisions of the last 11 minutes, since the log cannot tell by position which of them are watched. That was not measured.

**The cancelled counts.** Making the gap `suspected` for each counted host that is listed with `spans_dropped` was built and removed. Every restart of an agent lists
that reason, so all whole traces through a restarted host raised an alert. The mark of an overflow tells dropped records from closed OTLP ports.

**Two wrongly confirmed losses.** A malformed line of a marker counted as a rejected span. An aborted visit counted as a lost span, although the kill may follow its last span.
The first is now unconfirmed. The second is confirmed only if fewer spans arrived than there were visits, or distinct spans that made a call. Other kills are `suspected`,
because the agent does not know which span is a visit's entry. The second count is one too high for a visit that both forwards its inbound context and calls from its entry span.

`overflow_test.go` in `collect` has the cases.

**Why the loss concerned all traces.** The lane was read once per pass, and a pass over a full queue outlasted it. The reader now takes one chunk of the lane after
each chunk of a subqueue. With 110 MB/s of spans and an agent that runs a tenth of the time, three runs each, of 8,490 traces:

| Lane | Runs with a loss of all traces | Complete traces |
|---|---|---|
| Once per pass | 2 | 5,419, 3,184, 1,743 |
| After each chunk | 0 | 5,864, 5,712, 5,617 |

A lane that fills while the agent does not run at all still gives such a loss.
