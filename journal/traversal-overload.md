# Traversal must not amplify overload

## Problem

Three timers that were meant for faults also fired on slowness, and each added work. All figures are from shortened
`storm.yaml` runs on a shared machine, one run each, so they show the failure and not the gain of a fix.

| Observation | Cause | Change |
|---|---|---|
| At 120,000 exact triggers/s, 75 to 84% of the traces broadcast. | The review at 250 ms ran before the origin's answer, and took "no root" for doubt. | A missing root counts only after all responsive hosts have answered. Retries and collecting revisions wait longer for a host that answers other requests. |
| At 40,000 OTLP triggers/s, 150,692 traces were still unfinished 12 s after the load. | Passes ended after 1 s with their replies queued. Each trace then examined all 128 hosts and joined another pass, which kept the queue over 1 s. | A pass ends early only if few replies are missing. A trace waits for a late reply and does not repeat the pass. No trace was unfinished in the next two runs. |
| At 60,000 OTLP triggers/s, 9 traces were complete without one host's spans. | Passes were further apart than the host's history, which was only a warning. | Such a host is missing. The next run had no violation. |
| With 3 s of history, 73% of OTLP traces had evicted spans. | Passes followed the history of summaries, which is much longer than that of spans. | They follow the span history in heartbeats, with a second pass after 1 s. `smoke.yaml` is then 100% complete. |

## Not solved

No OTLP run at 60,000 triggers/s passed: goodput was 80 to 13,401 traces/s with up to 400 runnable threads, before the
changes in `traversal-cache-misses.md`. An inferred trace does most of its work up to 6 s after admission, so admission
reacts late, and overload ends as `history_expired` in place of refusals.

With `ingest: otlp` and one of 24 agents dead, 25 of 400 traces were complete without the dead host's spans, which the
checker counts as violations. The simulator writes no client spans, so a request whose only visit to a service is a leaf
on the dead host looks like one that never used that service, and the host is only a `host_unverified` warning. The
alternative is to make every inferred trace incomplete while any host is down.

## Statuses that become final together

In `incident.yaml` at 120,000/s, parked traces accumulated for 20 s after the hot host's pause, to 445,000 per node. They then all finished within 4 s,
a coordinator rose from 3 to 5 cores, and the leaders refused triggers. Their spans were stored already. So in a storm, overdue statuses may now lower a shard's count of traces by only 5,000/s.
A limit on the count's fall, unlike one on the rate of statuses, does not affect a host that lags constantly. A status is not postponed to its deadline, or past the hosts' watch, which would need another trigger.

| One run each, storms of about 50 s | Lowest rate of accepted triggers after the pause | Unaffected requests refused | Unaffected requests whole |
|---|---|---|---|
| Before, with the pause at 5 s | 68,000/s | 120,920 | 97.0% |
| After, with the pause at 2 s | 119,000/s | 8,690 | 99.3% |

The remaining partial traces, 25,000, have records that the paused host's plug-in dropped while its queue was still full.

That result did not hold in a storm of 60 s with the pause at 11 s: 89.8% of the unaffected requests were whole. The plug-in dropped spans of 151,000, and 463,000 were refused,
mostly from 39 to 58 s. The cause of those refusals is not established.
