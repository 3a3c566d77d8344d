# One status rule and the trigger feed

This replaces the passes of [finding-hosts.md](finding-hosts.md), [broadcast-subscriptions.md](broadcast-subscriptions.md) and
[unseen-loss.md](unseen-loss.md).

## Problem

`a31326f` asked the fleet about a trace only when a breadcrumb was missing, and repeated that per trace. Behind proxies, with four
agents cut off and a hot one paused, it completed 7% of a storm and took 10 GB. Visits that no record referred to were absent from
`complete` traces, and one stopped agent made 75% of later traces `incomplete`.

## Choices

| Question | Built | Alternative |
|---|---|---|
| Who gets the feed? | Every agent. A 40-bit key costs it 44 to 60 ns. | Only subscribers: not built. A host's first unlinked visit would race its subscription, and behind proxies 98% of traces need the feed anyway. The price is about a third more agent CPU in `storm.yaml`, where 5% do. |
| How does a waiting trace get its status? | A second revision with no span data. Search, export and backup need no new case. | A committed feed position from which readers derive the status: not built. The second revision is needed by 98% of the traces of `production.yaml`, and costs 21% more bytes and 7.2 µs in the store. |
| Where are unverified hosts stored? | Once per segment, as intervals. Readers intersect them with a trace's period. | Per trace: not built, because 80 broken hosts would be repeated 60,000 times per second. |
| Do gateways combine acks? | No. The feed's interval grows by 50 ms per 1,024 hosts instead. | Combining would keep 50 ms at 4,000 hosts. Without it, pin latency behind proxies is about 240 ms at the median on an idle fleet. |
| Is a slow host backlog? | No. Only a host that answers the feed about as fast as the others counts for admission. | Counting every awaited host was the collapse. |

## What failed

| Observation | Cause | Fix |
|---|---|---|
| Three real machines collapsed at 100,000/s with 17.8 GB | Leadership moved every few seconds ([slow-nodes.md](slow-nodes.md)), and each new leader restored all waiting traces in full | Resumed traces stay parked. With the fix for the moves: 38,091/s and 7.8 GB. The two were not measured apart. |
| Refusals after each change of leader | Loads of resumed traces counted as backlog, and status revisions distorted the estimated trace size | Neither counts now |
| `confirmed: true` on whole traces, in 7 random-fault runs | A host that had forgotten stored records looked like one that had lost them | A report is judged against what is stored |
| 42 partial traces were `complete`, and 8,921 omitted a host, with 560 agents on real machines | The agent assumed that a plug-in exports within 300 ms. An agent at a tenth of its speed broke that. | Plug-ins send a watermark. `slow-plugin-host.yaml` went from 25 violations to 0. |

A review by a model that had not written the code found eight more wrong statuses, each now a test. The worst were a power loss of
all nodes, after which no clock knew the length of the outage, and a new host that took the name of a purged one.

## Left

- A new leader lacks the acks of a host that has drained, so a late span can turn a whole trace into an unconfirmed `incomplete`.
- A trace is checked again only when all its unreachable hosts have returned.
- A header that is forwarded with its breadcrumb, as Java servers and unwrapped gRPC servers allow, gives a linked visit on a host that
  is no candidate. The status waits only 250 ms for such a host, and its spans then come in a further revision.
