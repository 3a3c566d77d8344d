# Status bugs with no fix

In each case two different histories give the coordinators the same input, so no rule can be right for both. A whole trace that is `incomplete` is the lesser fault.
Each has its own `bug-*.md`. Those of A17, A46, A48, W26 and W31 describe an attempt that was built and failed.

| Bug | The two histories | What would tell them apart |
|---|---|---|
| A17 | A span arrives 3 s after a fault. It is new, or it has waited 6 s in its exporter and has a clock that is 6 s ahead. | An age from the exporter's monotonic clock, which OTLP lacks |
| A46 | A span arrives after an overwritten one on its host. It is new, or a retry of that span. Counts do not help, because the overwritten spans may all be copies. | The IDs of the overwritten spans, or a Bloom filter of them in each summary |
| W24 | A trace with no root is 11 minutes older than its oldest record, or it is new. An old loss matters only to the first. | Nothing. Listing every old loss names the whole fleet after one rolling restart. The trace is `incomplete` either way. |
| W26 | A silent host is cut off and serves, or it is destroyed. | Nothing before its return. `--host-expiry` selects which of the two is wrong. |
| W31 | A client span has a child with the same address, or has no address itself. The child is its transport, or a second call. | An attribute that instrumentations do not set. Treating it as a second call makes every RPC over instrumented HTTP `incomplete`. |
| A48 | A client span with no address has only a database call below it. It is a wrapper, or a call whose callee is absent. | A declaration by scope or attribute |

## Evidence

- **A17:** `test/promises` with seed 840017 and paused restarts had 148 wrongly incomplete traces. In its record, each of the 264 whole traces that listed a host with no restart
  from 3 s before the request on had a write within about 1 s of a new buffer on one of its own hosts. Such a record may have waited for any time, so its period is 10 minutes.
  For the Go library, the age of its oldest held record would bound that. It needs a new message in the queue's protocol.
- **W24:** `TestSimulation` fails with the seeds 930044140 and 960023728, two of 300,000. A trace with no span is triggered over 10 minutes after its request. A cut-off host returns and proves those
  10 minutes, which clears its entry although it had overwritten the request before.

## With the coverage log

Each case was run again on the core that derives the status at read time. It changes who decides and when, but not what the coordinators can know.

| Bug | State | Why |
|---|---|---|
| D250 | Fixed | The log tells a new leader how far each host had answered. |
| A13 | Open for an election only | A trigger's ID makes a resubmission change nothing. A trace that is pending at an election may have lost a report, and a host that fails then cannot repeat it. |
| A17, A117, W10, H12, W26 | Open | Each has two histories with the same input, as above and in its own entry. Both scripts of A17, and that of W26, gave the same result as before. |
| W8 | Open | 14 of 600 late spans were lost in one run, all listed. A match of the filter is provisional until a leader confirms it, and an unconfirmed match is never spilled (P5). |

One script of A12 expects `complete` after an agent was killed and a trigger was accepted during its downtime. The trace lists that host with `spans_dropped`, as promised: its OTLP
ports were closed in the period, which a trigger extends. The other script of A12, whose host is only cut off, passes.

## A fault's cost to other traces

20 hosts with the Go library and queue plug-ins, three coordinators, 100 triggers/s for 25 s, every call through a proxy, on two shared cores. The rows are the requests with no visit
on the failed host. Each is one run, and the first four ran two at a time.

| Fault | Requests | No gap | `complete` | Answer, p50 and p99 |
|---|---|---|---|---|
| None | 2,450 | all | all | 77, 273 ms |
| One host crashes after 5 s | 2,333 | all | 387 | 87, 361 ms |
| An agent is paused for 3 s of every 5 s | 1,924 | all | all | 107, 789 ms |
| A service is killed every 5 s | 2,154 | all | all | 89, 262 ms |
| None, alone | 2,450 | all | all | 12, 93 ms |
| The pauses, alone | 1,924 | all | all | 18, 804 ms |
| An agent runs a tenth of the time, alone | 1,874 | all | all | 62, 128 ms |

A host is current until it lags by 500 ms, so the triggers of that first half second wait for it. With single-span traces the slowest took 0.53 to 0.64 s, of which up to 100 ms was the period of the leader's check, since removed.
The answers of 0.8 s are of requests that visit the paused host in the second after it resumes, while it still reads its input.
