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
12 million failed.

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

## With gateways and replicated coverage

The simulation now runs the production merger in two gateways. A model that wrote none of the product compared it with that of `2ede818`.

| Difference | Judgement |
|---|---|
| A lost message ends its session. Before, single messages were lost. | It follows the protocol. The simulation cannot show that the real connections keep that rule. |
| A later trigger may make a complete trace incomplete. | It follows the status rule. A late span or a reopening still may not. |
| A scripted case, a host that died before the first trigger and a count of revisions, was gone. | Restored. |
| The 14 seeds that had found bugs draw other schedules. | Removed, since they tested nothing in particular. New findings get a scripted test. |

Additions to the oracle and the schedules:

| Addition | At `2ede818` |
|---|---|
| Each trigger must finish within 40 s, and account for every span that ended before it. 3% of the schedules trigger 10 to 14 minutes late. | 17 of 8,000 schedules lacked spans silently. I read one, an old trace with no root, for which the oracle now allows the documented period. |
| `lost_after_acceptance`: a ring may not evict a span that a connected host held at an acceptance. Gateways are killed, and rings wrap, right after one. | Not run: it needs the gateways. |
| Killed library and plug-in processes, and hosts that return after the registry has forgotten them | |
| `confirmed` needs an absent span that has ended. | 60 of 20,000 schedules confirmed a call to a failed host whose visit was still running. No record says whether such a visit has ended, so the oracle allows it if the host has no stored span. |
| `TestOrderOfReportsNeverChangesTheStatus` repeats one schedule with other network delays. | |

| Found | In | Cause |
|---|---|---|
| A trigger finished after up to 41.1 s. | 3 of 890,000 schedules | A trigger after the limit of the period starts a second round, whose deadline counted from the commit of the first. |
| One order gave `complete`, another `incomplete`. | 2 of 12,000 seeds | The second callee of a call did not make its service a candidate if its report followed a revision. |

The order test first failed for two reasons of its own: a budget of one byte did not finish in its 45 s, and a report's delay moved the start of a period
across the creation of the buffers.

| Broken build | Tests that fail |
|---|---|
| Accept a host's ack, a gateway's ack or a straggler's position of another term | One test in `feed` each. No schedule of the 2,000 fails. |
| Skip the clock correction | `TestShardTimeIncludesAnOutageOfAllCoordinators`. A first test, which expected a wrong status, passed without the correction. |
| Report no `InboxDelay`, or ignore it in the load | `TestUnhandledMessagesCountAsLoad`, `TestEachBacklogMeasureCanRefuseEveryName` |
| Do not wait for the first reply of hosts that are no candidates | `TestStatusWaitsForTheFirstReplyOfAHostThatIsNoCandidate` |
| Do not extend the period for a repeated trigger, in a live or in a stored trace | `TestSimulation` and a scripted test |
| Keep the stored `TriggeredAt` for a repeated trigger | None. It seems equivalent, because the period's end already includes the trigger. |
| Accept before the gateways have written the key; forget a purged host; ignore a host's backlog | `TestSimulation` |
| Ignore evicted spans, open visits, indirect calls, loss intervals or loaded hosts; release before the commit | `TestSimulation` |

## The 28 failures in five million schedules at `02988d1`

None was a silently partial trace. `TestRegressionSeeds` keeps the seeds. A change of timing makes a seed draw another schedule, as it already
has for 103979959, so each engine fault also has a scripted test that fails without its fix.

| Seeds | Fault in | Cause | Fix |
|---|---|---|---|
| 19 | Engine | A second round's period ends at the commit of the first. If that was late, the round had 4 s for a 6 s export wait, and listed healthy hosts as `unreachable`. | The deadline moves by as much as the period exceeds its limit (2caea23). `TestLateSecondRoundListsNoHealthyHost` |
| 1 | Engine | After a load, new spans were stored without a scan. The next leader found the root in a revision, which has no ages, so the period began 10 minutes early. | Every collecting revision scans its spans (2caea23). `TestRootThatIsStoredBetweenTwoElectionsKeepsItsStart` |
| 1 | Engine | Reports that kept arriving postponed a fold by 3 s, past the deadline. | A fold is due at the deadline (b678f43). `TestQueuedReportsDoNotDelayTheDeadline` |
| 5 | Simulated host | It moved an updated visit to the end of its list, where the engine took it for a repeated call. The agent updates in place. | It keeps the order (151227a). No check changed. |
| 2 | Oracle | The registry had forgotten a caller, so its callee was unlinked and the hosts of that service became candidates. They stayed so after the caller's return. Forgetting may make a trace `incomplete`. | A call is not direct if the registry lacked its caller at some time since the first trigger (151227a). |

The last row relaxes one check, for callers that were silent for over 11 minutes. The listed host must still have had a fault. A build that treats
every call as indirect still fails 10 of the first 1,366 schedules. Withdrawing a candidate would need each revision to store why a service is one.

| Commit | First seed | Schedules | Failing seeds |
|---|---|---|---|
| `b279846` | 300,000,000 | 3,400,000 | 301918786 |
| `6deefa9` | 303,000,000 | 2,000,000 | 304338665 |
| `fae9bf8` | 400,000,000 | 2,180,000 | None |

**Seed 301918786 was a fault of the oracle.** An `incomplete` trace with no root need not list a span that ended before the late window. The oracle
used the planned end of a visit whose process had been killed before that window. It now uses the time of the kill (6deefa9).

**Seed 304338665 was a silently partial trace.** A caller returned after 11 minutes with the only record that a call was indirect. The registry had
forgotten the callee meanwhile, so its service was unknown and added no candidate, and the trace became `complete` without the spans of a retry.
The service now comes from the shard's record of former hosts. If it is still unknown, every service is a candidate (fae9bf8,
`TestServiceOfAForgottenCalleeStaysACandidate`). About one schedule in 2.5 million still found something new, so more faults probably remain.

**Cost.** With `GOGC=1000` the heap had grown with each collection, to 39 GB. The runtime refers to each `sync.Pool` for two collections, and the engine
embedded two, so they kept every recent schedule alive. They are now separate objects, and the test sets `GOGC` to 400. With fewer allocations for acks,
one core runs about 430 schedules per second, against 300 to 380 before (single runs on a shared machine). Run long series as one process for each core, with `GOMAXPROCS=1`.

**Size.** A search of `traversal`, `evidence` and `feed` found no unused function. Removing repeated lookups and conditions saved 10 of 4,886 lines,
with identical histories for 6,000 seeds. Under 3,000 lines would take the removal of mechanisms, such as the second revision of a parked trace or the
choice between queued and immediate reports.

## The oracle with a margin of 1 s

At `56809b7`, 3 of 918,000 schedules failed. In each an `incomplete` trace lists a host without a cause, and none is a partial `complete` trace. They are not fixed.

| Seed | Entry |
|---|---|
| 93207509 | A loss that ended 1.01 s before the request |
| 94248305 | The forgotten hosts, for a request in the cluster's first 0.1 s that was `incomplete` anyway. A later revision is `complete`. |
| 94512448 | A host that had been slow for 68 s, until 4 s before the request. A revision 5 s later is `complete`. |
