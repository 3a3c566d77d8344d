# Status at read time

The leader used to keep each trace until every host had proved its part, and then wrote a second revision with the status. A returning
host cost a search and a third revision of every trace that listed it. Now a revision holds facts, each shard commits a coverage log,
and `status.Judge` combines them. [Architecture](../docs/architecture.md#status) describes the result. This entry has the alternatives.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a loss go? | In the revision's shared exceptions if the leader knows it at the write, and otherwise in the log | All losses in the log. The start of each host's history moves all the time, which would be one entry for each host, shard and second. |
| How does a watermark pass a trace with an unstored report? | A marker makes the trace pending, and it is judged by the log's version from before the marker. | Holding the watermark, because one slow fetch would delay every status. Showing a marked trace as `collecting`, because each reminder of a stored pin would hide a status. |
| When do intervals leave the log? | When the revisions in their range of positions expire. A backup stores judged revisions. | Freezing them into packs after the late window. Packs are immutable and erasure-coded, so that needs a second kind of object. A week with a fault each minute is a sixth of the log's bound. |
| How does a search find a derived status? | Each interval has the range of store positions to which it may apply. The index selects the rest. | Judging every row, which reads a manifest for each. |
| How does the export wait? | It follows the watermark, and sets aside each trace that is still unsettled. | Stopping at the first such trace, which a gap holds for 35 s. |
| Who makes a status due after 40 s? | The watermark, with `DueUntil` | The reader's clock, which would compare the clocks of two hosts. A timer at the leader, which would keep each trace in memory. |

## The old and the new status

The seeded simulation kept its oracle, which now reads each trace through `status.Judge` after every command. That also shows it the statuses
between revisions. It gained checks of `gap`, of `stored: false`, and that a search can find each derived status. These differences remain:

| Difference | Cause |
|---|---|
| A returning host with no span changes the status with no revision, also if the trace has another loss. | Intended |
| A host that expired before the request is no longer listed when the gap closes. | Intended. It was bug F4. |
| A trace that is triggered every few seconds has one status for all triggers, within 40 s of the first. | There are no rounds. |
| A whole trace that is pending at an election lists a host that has just failed. | A marker does not say which hosts reported. It happened in 1 of 16,000 schedules. |
| An overdue trace that waits for a slow load may name the wrong host as `still_running`. | The same |

The simulation found these faults in the first version:

- The registry's notice of a second buffer was applied to the losses of the first.
- A stale fleet record lowered the proof that the log had of a host.
- A partial revision missed the losses that were reported before its successor.
- The leader judged an earlier status by an update that a trigger had overtaken in the log.
- A match of a host that had just returned got no request, and a provisional pin sends no reminder.
- A corrected clock moved the periods of stored revisions, but not the leader's summary of them.

## The oracle's exemptions

| Exemption | Outcome |
|---|---|
| `isPendingAfterFault` | Removed. It was needed in 1 of 30,000 schedules: a host lagged for under 10 s, and returned while a trace was overdue. The log had forgotten the lag, so the trace named a healthy host. The log now keeps an ended lag for a minute. |
| `mayBeInExporter` | Narrowed. After a late trigger, an overdue trace with a gap lists its own hosts with a stock SDK (seed 40977). To list them after any late record, or with no gap, was built and removed: whole traces then named all their healthy hosts, which is the false alarm of W11. |
| `mayHaveLostReport` | Kept. A marker that names its hosts was considered: it costs a log entry for each late report, of which a storm has about 2.3 per trace, and a reminder of a stored pin would still look like a late span. |

Seed 38520 listed an expired host only for a dangling record, and not for an origin with no record. Both now count as a gap. Seed 58236 was a fault of the simulated host, which
lacked the agent's 30 minutes after which a waiting pin asks for its grant.

## The extended schedules

`TestExtendedSimulation` adds service names, edge requests, idle exporters, resubmissions, overflows, slow loads, and a shard time that lacks each outage until a host corrects it.
It also reaches a parked trace with no manifest, in 9 of 2,000 schedules. It found these faults, and `outage_test.go` has most of the cases.

| Fault | Result | Fix |
|---|---|---|
| A departure during an outage was converted on the old clock. The jump moved it only if it followed the last record, which it rarely did. | A partial trace omitted a host that had retired, and could be `complete`. | Each host says whether its departure is corrected. |
| Until the jump, that departure preceded the traces from before the outage. | A trace with an unreachable host read `complete` for a moment. | It counts from the start of the term until then. |
| A host returned 10 to 10.5 minutes after a trigger and reported an overwrite. The feed still had the key, but the log took only the late window. | A partial trace became `complete`. | The overwrites of a replay reach back to the host's last answer. |
| An idle exporter's host dropped its role with the first new span, and then crashed with a second one in the exporter. | A partial trace stayed `complete`. | The role lasts one more export wait. |
| A reader moved a period by a clock jump that the leader had already applied. | The status took up to 60 s more, and a search by status omitted the trace. | The leader waits for the reader's end. |
| A resubmission whose load took over a minute renewed the key. | A whole trace listed a host that had failed since. | Only a new trigger needs fresh answers. |
| A loss in the answer to a replay was dated from a section on the old clock. | An overflow listed its host in traces that were no longer watched. | It is dated from the host's own bound of the shard time. |

Two recorded histories added three more. The export did not look again at a trace whose status changed while it was pending, and dated a superseded status after its successor.
A request at the end of an outage was dated on the old clock, and so listed the faults of that whole outage.

On new seeds, 6 of 48,000 of these schedules failed, and none of 36,000 of each other kind. One of the six was then fixed. None had a wrong `complete`. These remain:

| Seeds | Failure |
|---|---|
| 13062, 202215 | A trace with no span is triggered over 10 minutes after its request, and later drops an entry of a host whose loss is older than that (W24). |
| 302258 | After an outage, an overdue trace names a healthy host as `still_running` for 0.2 s. |
| 308682 | Every host dies during an outage, so none corrects the shard time, and the 40 s count without the outage. |
| 505003, 514032 | A `complete` trace lists a lagging host until it answers, after a second outage. By reading, no host of the first term had had a key, so the second jump moved the period too. |
