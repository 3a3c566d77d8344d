# Scaled-down incident runs after the correctness fixes

A model ran these on a shared 32-core machine with a load average of 20 to 100, so they show causes and no rates.

```sh
retrace-sim run scenarios/incident.yaml --keep-priority --tick 10ms --set warmup_s=3 --set duration_s=20 --set drain_s=30 \
  --set fleet.hosts=24 --set fleet.services=8 --set fleet.hot_hosts=1 --set classes.0.rate_per_s=2000 --set triggers.0.rate_per_s=400 \
  --set triggers.1.rate_per_s=9000 --set triggers.1.start_s=1 --set triggers.1.end_s=19 \
  --set faults.0.count=1 --set faults.0.duration_s=15 --set faults.1.count=1 --set faults.1.at_s=2 \
  --set faults.2.count=1 --set faults.2.at_s=4 --set faults.2.duration_s=11 --set faults.3.at_s=6 --set faults.3.duration_s=8
```

## Spans dropped after a hot host's pause

[One comparison](cost-of-fixes.md) at 60,000/s had 101 to 112 unaffected traces without a span at `f6c4e16`, and 108, 876 and 5,250 after the fixes. To examine that, the command above
ran with only plug-ins, `hot_wrap_s=6`, `drain_s=16` and a partition of 14 s. The two versions ran at the same time.

| Pair | Unaffected traces that lack a span: `f6c4e16` | After the fixes | Unaffected storm requests refused: `f6c4e16` | After |
|---|---|---|---|---|
| 1 | 0 | 43 | 39 | 1,199 |
| 2 and 3, invalid for late traffic | 412; 0 | 0; 352 | 13,543; 12,929 | 3,463; 5,789 |
| 4 and 5 | 0; 0 | 0; 0 | 2,768; 821 | 241; 139 |

The simulated exporter queues 64 batches of 1 MiB, and the pause fills them. Every run dropped at least 89,258 records, and each run with such traces had dropped one or two further batches of about 3,300.
So the count depends on how soon after the pause the agent answers, and both versions have it. The full scenario pauses a host that writes about 8 MB/s for 8 s, which is at that limit too.
These runs show no regression. They do not rule out a slower recovery at 60,000/s, which was not repeated.

What has changed is the acceptance: its p99 rose from 2 s to 5.2 s, because each silent host delays it by up to 5 s. More triggers of the paused host then time out in the library although they are recorded.

## Loss after acceptance, and omitted hosts

| Run | Lowest history | Violations |
|---|---|---|
| The command above with seeds 101 to 104, two hot hosts, `hot_wrap_s=3`, 12,000/s, and a leader killed at 10 s | 0.3 to 0.6 s | None |
| `slow-hot-host.yaml` at 6,000/s on five cores | 2.6 s | None |
| The same with seed 15 and a leader killed at 20 s; invalid for late traffic | 2.3 s | None |
| The command above with only plug-ins, 17,000/s for 34 s and a pause of 15 s; invalid for late traffic | 0.7 s | None |

In the last run 44 unaffected traces lacked a span. The sampled ones were from 0.2 s after the pause, and the storm lasted 14 s more.
