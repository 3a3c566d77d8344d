# Seeded simulation of traversal

## Problem

Completeness depends on the order of reports, releases, loads, evictions and elections. Real clusters reach few of those orders.

## Method

`TestSimulation` runs the production engine against simulated hosts, a lossy network and a log. Its oracle knows only
what each request wrote. A schedule takes about 0.7 ms, and the default is 3,000. To run more, or to reproduce one:

    go test ./internal/coordinator/traversal -run 'Simulation$' -seed 1 -schedules 100000

## Bugs that it found

All the scripted cases passed before these were found.

| Bug | Fix |
|---|---|
| Each repeated answer started another chain of fetches, so messages grew exponentially. | Only an answer with new data ends a fetch. |
| Pin IDs restarted with a new incarnation, so a release for the lost buffer freed unstored spans. The real agent had this too. | Pin IDs start at a random value. |
| A host answered a pass, lost its buffer, then answered its pin with nothing. The trace was `complete`. | A change of incarnation invalidates the passes. |
| A host that was unreachable at the finish came back with expired history. The next revision was `complete`. | It stays unverified. |
| After a failover, the only host that knew the request's age was down, and histories were checked against a younger age. | Such a revision does not count as verified. |
| A caller forgot a call that waited in a queue. The trace waited 35 s and never broadcast. | An inbound call has an unknown age. |
| Hosts with a loss were left out of an incomplete trace (three variants). | Every member of a trace in doubt is verified. |

The oracle was relaxed once. It first required an incomplete trace to list every discoverable host with missing spans.
Schedules in which a host lost only records older than all that survives anywhere, or in which the spans were not yet
written, cannot meet that without listing every host that has ever wrapped. They were at most 53 of 200,000.
`docs/completeness.md` states the limit. The rule for `complete` was not changed.

## Millions of schedules

About 8 million further schedules found nine failing seeds. With `-fault-limit` at 24 to 60 instead of 8, another 8 of about
12 million failed. `TestSchedulesThatFoundBugs` runs them all.

| Bug | Fix |
|---|---|
| A revision counted as verified although an unreachable host held the start of the request. A later one was `complete` for good without overwritten spans (seed 4628475). | A trace is verified only once no such host can show an earlier start. |
| A trace that had lost its first visit was dated from a later one, so a host with a loss was not listed. | Its start counts as unknown. |
| A stored host that had received a repeated call was still treated as unchanged. | A recheck, or a report of a new summary, ends that. |
| A member's lost records were older than all surviving ones, or had led back to a stored host. | Such a trace looks 5 s further back, and lists new failures although it has no new span. |
| The host that had dated the request lost its buffer, or only a late visit's breadcrumbs survived. | Every trace with an unknown start looks 5 s further back. |
| A host on the path had lost its history, and its callee with a lost buffer was only a warning. | Such a trace lists every unverified host. |
| A visit with lost records called a member again after the finish, and the member evicted that before the next trigger. | Such a trace lists members whose history has expired. |

The last four rows all concern traces that were already `incomplete`. Each further few million schedules have found another such case,
so more probably remain.

Seed 73028642 failed at `a31326f`. A proxy repeats a call on a member that has answered, just as the last known visit ends, and that member's update
is lost with no reconnection. The trace is `complete` 22 ms before the span is written, and gains it in a revision. `docs/completeness.md` states
that limit, and the oracle does not allow it. A real connection delivers the update before the broadcast reply, or reconnects. Removing the case
would double the pins of every trace with a proxy.

## Broken builds

Each row is one edit to the engine, run against 3,000 schedules and the six script files.

| Edit | Failing schedules | First seed | Failing script files |
|---|---|---|---|
| Release pins when the store starts, before the commit | 2,752 | 1 | 6 |
| Ignore the count of evicted spans | 155 | 24 | 2 |
| Treat every call as direct | 110 | 12 | 1 |
| Ignore open visits | 267 | 20 | 4 |
| Ignore loss intervals | 67 | 95 | 1 |
| Ignore loaded revisions | 499 | 1 | 4 |
| Send a final release for unfetched data | 1 | 1,767 | 0; a script for it was then added |

## With the trigger feed

The sections above describe the engine of `a31326f`. The simulation was rewritten with the [status rule](status-and-feed.md), so its seeds
changed, and the schedule of seed 73028642 is a named test. It now generates client spans, remote parents, unrecorded calls, queue delays,
departures and dead hosts. Its oracle also rejects a host that is listed without a cause. A schedule takes about 3 ms.

| Run of 5.1 million schedules | Result |
|---|---|
| First | 60 of 64 workers failed, from three bugs |
| Second | Three failures: a repeated trigger could start a second series of revisions, and the oracle was wrong once |
| Third, at `eabda88` | One failure, seed 202004488. A fix for late roots ignored the age in any report with evicted spans. A root's host then kept a start that was too late, and an overwrite before that start went unreported. |
| Fourth | Three failures. A change to how pins date a root had already fixed one. In two an `incomplete` trace dropped a host from `missing`: a root was dated from a later summary, and a host answered one leader and was silent for the next. |
| Fifth | About a fifth of the workers failed. The first fix for the silent host decided at the load, and so kept hosts that answered before the finish. |
| Sixth, deciding at the finish | No failure in 5.06 million |

A model that had not written the oracle's changes checked them, and tightened one. Each of 26 mutants of `manifest/status.go` fails a test.
The simulation omits clock corrections, full arenas and declarations, which have scripted tests only.
