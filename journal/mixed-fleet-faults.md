# Checking statuses from outside on a mixed fleet

## Problem

The fault runs had only the Go library or only stock SDKs, and every visit had a call record. They could not find a visit that
no record refers to, a wrong `confirmed`, or a wrong status that a later revision corrects. The simulator and `test/promises`
now mix the three ingest modes, send unrecorded calls and redeliveries, and check first finished reads. Their oracles were
written from the design, without reading the status code.

## Runs

Seeds 2 to 20 had a storm of 1,000 triggers/s in place of 3,500. Of those, even seeds had 5 coordinators, and multiples of 3 had no
stock SDK and no unrecorded call. All had `--tick 10ms`. Of the first runs of seeds 1 to 20, 18 were invalid because the machine
was overloaded. Their requests were still checked.

| Run | Violations | After the fix |
|---|---|---|
| `random-faults.yaml`, seeds 1 to 20 | `wrongly_confirmed` in 6, 10, 16 and 20 | None in those seeds |
| `test/promises`, 12 seeds | `wrongly_confirmed` in 3, 6 and 21 | None in those seeds |
| `random-faults.yaml`, seeds 21 to 35, at `ca6f36d` | `unlisted_host` in 28, 33 and 35: 12 traces | None in two runs of each |
| `soak.yaml` at `ca6f36d`, 4.0 million requests | None | |

**A count of overwritten spans proves no loss.** The overwritten span can be a copy of a stored one: an exporter's retry, or a span
in a rolled-back buffer.

**A record that waited for its agent must not date the request.** An agent with a new buffer dated a root visit from the time at which it read
the library's backlog. If the root's span was lost too, no timestamp corrected that. The period began seconds late, and a host that
had overwritten its part earlier was not listed. Each such trace was already incomplete.

| Option | Result |
|---|---|
| The leader takes no start from a host with overwritten spans | 1 violation in two runs of seed 28, whose root had started just before the copy of the disk |
| That, also for dropped spans; a new buffer begins with a stall of the late window; an open visit is dated from the start of a stall | Chosen |

The first guess, a race between the feed and the pin request when a partition heals, was wrong: repeated partitions alone gave no violation.

## The soak's leak check

It failed for one of three coordinators, whose live heap rose from 73 to 84 MB and descriptors from 278 to 310. The sums over all
three rose by 3% and 5%. A shift of shard leaders after faults would explain that, but was not confirmed.
