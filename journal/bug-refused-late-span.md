# W15: a refused late span left its finished trace `complete`

- **Found by:** The model that made [the first fix](bug-refused-export-is-invisible.md), as its remainder.
- **Symptom:** A request got 413, and a finished trace with a span in it stayed `complete`.
- **Cause:** The refusal became a loss interval of the host, which counts only for periods that overlap it. The request's trace IDs were not read.
- **Fix:** The agent searches a request that gets 413, gets 503 for lack of memory or is cut off for trace IDs, in constant memory. Each watched trace gets a record that reopens it with unconfirmed `spans_dropped`.
- **Test:** `TestSinkGetsEveryTraceIDOfARefusedRequest`, `TestRefusedSpanIsAnUnconfirmedLossOfAWatchedTrace`.
- **Cost:** A refusal takes up to 1.5 s longer. The entry stays if a retry succeeds, and in JSON a link counts like a span. The buffer has a new record kind, with no new version. Accepted requests are unaffected.
- **Rejected:** Reopening every watched trace after any loss, because one refusal would mark 10 minutes of the fleet's traces. A confirmed rejection, because the sender may retry.

## Regression: a link counted as a span

A model that tested this fix on the real programs, and wrote none of the code, found that a refused OTLP/JSON request made a trace `incomplete` to which it only linked.
The search took every `traceId`. It now skips the text that is nested in a span's members. `TestSinkGetsEveryTraceIDOfARefusedRequest` has a link in each span and
fails without that. The cost is one more pass over a refused request, which was not measured. An invalid JSON document that was read whole still counts its links.

## A full ring

- **Cause:** A request that waited 10 s for free pages got 503, and its trace IDs were discarded. The record of a refusal needed a page too.
- **Fix:** The receiver passes on the IDs of every span that it could not store. Up to 8,192 watched ones wait on the heap for free pages, and delay a drain.
- **Test:** `TestLateSpansThatAFullRingRefusesAreLossesOfTheirTraces`.
- **Cost:** Those traces stay `incomplete` if a retry succeeds. Not measured.

## A request that the agent cannot read

The agent learns no ID from a refused connection, beyond 1.5 s or beyond four concurrent refusals. It also forgets the waiting IDs above if it exits first.

While the agent is down, no Retrace process can tell a run with a late span from one without. So a fix must mark the trace in both.

**A failed attempt.** A prototype made the leader reopen each watched trace that has a span on a host that then reports a loss. It passed this case and the
lost buffer of [W27](bug-unreferenced-stock-span.md). In one run of `go test ./test/promises -run WhileNodesFail -seed 12 -rate 50 -duration 60s` with each build, on a loaded machine:

| Build | First status `complete` | Final status `complete` | `read_regression` | `silently_partial` |
|---|---|---|---|---|
| Without the prototype | 139 | 82 | 0 | 0 |
| With it | 139 | 14 | 207 | 0 |

Each plain restart of an agent thus withdrew `complete` from up to 10 minutes of its traces, although an exporter that retries loses nothing in a short one. That breaks the promise
that a whole trace lists only hosts with a fault during its request. It also left the bug on every host that had no earlier span of the trace. It was not kept.

**Open.** test/knownissues has an expected failure.
