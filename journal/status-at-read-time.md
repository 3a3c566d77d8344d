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
| An overdue trace that is pending may name the wrong host as `still_running`. | The same |

The simulation found these faults in the first version:

- The registry's notice of a second buffer was applied to the losses of the first.
- A stale fleet record lowered the proof that the log had of a host.
- A partial revision missed the losses that were reported before its successor.
- The leader judged an earlier status by an update that a trigger had overtaken in the log.
- A match of a host that had just returned got no request, and a provisional pin sends no reminder.
- A corrected clock moved the periods of stored revisions, but not the leader's summary of them.
