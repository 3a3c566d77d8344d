# Producer queue

## Problem

A service writes about 117,000 spans/s and must never wait. The queues of a host share about 4% of a 1 GB buffer, and under 1 MB of an 8 MB one. Yet a 1 MB span must pass, an agent restart of 2 s (100 MB at 50 MB/s) should lose little, and neither process may be harmed by the other's crash.

## Decisions

The alternatives below were rejected by analysis. None was built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Many writers | Up to 32 lanes with a mutex each, selected by trace ID | One lock-free ring: every writer contends for one cache line, and a writer that is descheduled between reserve and commit hides all later records from a pin. Lanes per thread: a visit's end record could overtake its spans and look like loss. |
| Full queue | A bounded backlog in the service's heap, then drop | Drop at once: the first producer's 18 MB hold 0.36 s at 50 MB/s. The backlog also covers a late agent, and with 16 KiB fragments, spans larger than the queue. |
| Agent crash during a record | Advance `tail` first: at most one record is lost, and the visit's counts reveal it | Redeliver: a repeated span can cancel a dropped one in the counts, and an outage causes both together. |
| Is the producer alive? | A `flock` on the passed descriptor | A closed socket also means that the agent restarted. A PID means nothing across containers. |
| Truncated file | Copy 32 KiB at a time under `debug.SetPanicOnFault` | A sealed `memfd` is Linux-only, and disappears if the service exits while the agent is down. |
| Wake-ups | A wake-up at a fill watermark; the agent also drains before each pin | A wake-up per batch of spans costs 5 to 20 µs on these virtual machines. |

The backlog has a cost: the agent cannot see into it, so its answer to a broadcast proves nothing while one exists. The header says so, and the agent reports that time as possible loss. Exact traces are unaffected, because their counts confirm them.

## Proving that a call was direct

Headers such as `Via` do not reveal a TCP proxy, and a list of proxy addresses would need configuration. The callee instead returns a hash of the socket address that it saw. If that is the caller's own address and port, nothing terminated the connection in between. NAT makes a direct call look indirect, which costs a broadcast and no correctness. The proof is cached per connection, so timeouts on established connections, the typical storm, need no broadcast.

In gRPC the proof is a trailer. A header commits the RPC and would disable the client's retry policy.

## What went wrong

The demo's gRPC calls all broadcast at first, while the unit tests passed. The demo registered a unary method as a stream with neither streaming flag, and the interceptor that names the callee did not run. The traces were still complete, so only an end-to-end assertion on the `broadcast` field showed it.

## The wake-up's threshold

Cores per agent at 50 MB/s, in `host-cost.yaml` with 3 hosts and 20 s, median of three alternating runs on a dedicated machine:

| Threshold | 256 KiB | 1 MiB (kept) | 4 MiB |
|---|---|---|---|
| `a31326f` | 0.140 | 0.123 | 0.120 |
| With the trigger feed and the fingerprint sets | 0.163 | 0.143 | 0.137 |

4 MiB does not reach the target of 0.10, and a pin would wait for a drain of up to about 10 ms instead of 2.5. In the profile, compressing the
ring and moving its records take 44%, validation 7%, index prefetches 6% and the presence check 3%.
