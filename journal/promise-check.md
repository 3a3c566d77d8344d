# Checking the promises of the new core

## Problem

`test/promises` compared only reads with what was sent. The new core derives a status at read time, so search, export and backup can each disagree with a
read, and no recorded run had a backlog, a real plug-in or a killed service. A model that wrote none of the product extended the client and ran it.

## What is promised, and what checks it

| Promise | Violation |
|---|---|
| P1 to P7 of [guarantees](../docs/guarantees.md), also for deferred traces | As listed there |
| After `stored: true`, no later fault loses a span that a current host held | `accepted_before_stored`, now also for `incomplete` reads |
| A deferred trace loses a span only with its host's buffer | `lost_after_acceptance`. A pause, restart or partition after the pin used to excuse it. |
| A killed or frozen service concerns only its own traces, and keeps its ended spans | `unreported_drop`, `unexplained_loss`, `wrongly_incomplete` |
| A takeover, a partition or a fault of coordinators loses no input | `wrongly_incomplete`. Any disconnection used to excuse `spans_dropped`. |
| A resubmission is no new trigger | `read_regression`, whose exemption for resubmissions is removed |
| A search has the status and gap of a read, and omits no trace | `search_disagrees` |
| The export has every span, and its latest status is that of a read | `export_disagrees` |
| A backup has what was stored or deferred at its start, and no partial trace as `complete` | `backup_disagrees`, `silently_partial` |
| A deleted trace stays deleted in reads, searches, the export and backups | `deletion_undone` |

## Making a backlog on three cores

| Method | Result |
|---|---|
| One fsync of each coordinator per 300 or 100 ms, with 2,500 to 4,000 triggers/s | Elections needed too many of them, so over half of the triggers got 503. |
| One per 12 ms, the coordinators on one core, and 4,000 to 6,000 triggers/s | A third of the recorded traces were deferred. This is the method. |
| A bucket whose writes wait | Exact, and therefore used by the tests of the hazards. It does not exercise the default store. |

A rare name is hardly ever deferred, so 60% of the recorded requests use the storm's name.

## The hazards of deferral

`TestDeferral` had a case for six of the seven, but most passed without meeting the hazard.

| Hazard | The earlier case | Added |
|---|---|---|
| A host fails between the key and the grant | Met it, for a host that expires | The host returns empty after `watched_until`, and the leader restarts |
| The key leaves the exact cache before a stock span arrives | Sent the span at once | 160,000 keys come first |
| A false match of a key | None | Two IDs with one key, of which one is triggered |
| Hosts stop watching before the grant | Granted within the watch | An unreferenced span, overwritten before a grant that follows `watched_until` |
| State expires, or a host is cut off across the grant | Kept the span in the ring | The pin is the only copy, and the leader restarts. With `-late-window`, the backlog lasts 11 minutes. |
| A retiring host has many pins, or a host little pin space | One pin, for a second | 30,000 pins for over 30 s; `--spill-size=16MB` |
| Backup and deletion by filter | Checked only that the backup waits | The result must have the last deferred trace |

## Findings

There were 23 runs of 30 to 160 s on three cores, while the code changed, with 93,400 recorded requests, of which 4,800 were deferred. One more had no verdict, because its faults left no trace `complete`.

| Wrong answer | Cause | State |
|---|---|---|
| A backup or a deletion by filter succeeded without deferred traces: 102 of 2,000 in one run | A granted trace left the count of the backlog before it was stored. | Fixed |
| The export stayed `incomplete` after a read had become `complete`: 5 of 6,291 | The trace was pending in the update that withdrew its host's interval, so the export judged it by the earlier log, and never again. | Fixed |
| The export's latest `retrace.finished_at` belonged to a superseded revision: 3 of 2,773 | That revision's time included a wait for a gap that the next one had closed. | Fixed |
| A search had `span_count` 2 for 3 spans | A host lost its buffer between two revisions. | Fixed |
| The same staleness of the export: 1 of 3,945 | Probably a change that was not set aside, because an older revision of its trace was. | Fixed |
| The same after an election: 12 of 3,103 | A change that the new leader had inherited had to wait, and was then taken for one of its own. | Fixed |
| A search by time omitted a trace: 1 of 54 | Its first trigger was deferred, so its header had the time of the second. | Fixed |

No run had a partial `complete` trace, a duplicate or foreign span, a lost trigger, or a deleted trace that returned.

## Violations that remain

Each explanation rests on one to three examined traces. The stricter rule for `spans_dropped` was given the documented exception for a request just after an agent's start. No other rule changed for them.

| Violation | Count | Explanation |
|---|---|---|
| `wrongly_incomplete` | Up to 32 traces in a run | A fault shortly before the request, or a period with no known start (A17). |
| `read_regression` | 16 reads in two runs | A host failed around an election, and a trace that had been triggered twice turned from `complete` to `incomplete`. That matches A13. |
| `accepted_before_stored` | 2 traces | No record referred to the span, the answer took 1 to 1.5 s, and the span was readable within 1 s more. Its host was probably over 500 ms behind, which no client can see. |
| `needlessly_unstored` | 1 trace | Probably a deferral that a second trigger ended, which leaves no `granted_at`. |
| `unfinished_trace` | 1 trace | The polls missed a status that lasted for a second between two triggers. The export had it. |
| `lost_after_acceptance_in_later_fault`, in `random-faults.yaml` with starved coordinators | 18 of 240,000 and 41 of 180,000; none in a repetition of the second | The host lost its buffer 7 to 17 s after a trigger that was not deferred, and is listed. The coordinators had faults in between. If the answer was `stored: false`, which was not established, the guarantees allow that and [the scenario's rule](../scenarios/FORMAT.md#outcomes) does not. |

After the last fix, three runs had only the second `read_regression`: one during a backlog, one with five coordinators and disk stalls, and an upgrade from `06ffaf85` under load.
`random-faults.yaml` at under half of its rate had no violation with the seeds 7201 and 7208, nor had `spaced-faults.yaml` with 7202, 7207 and 7209.

## Not checked

A power loss that drops unsynced writes, real machines, the S3 store under random faults, a plug-in that calls other services, and redaction. One run of the client has five agents.
