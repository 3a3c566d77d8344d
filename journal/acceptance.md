# Where an acceptance is decided

[fault-testing.md](fault-testing.md) says why a trigger is answered only after its spans are stored. This is about the cost of that.

## Problem

The event loop kept a list of unanswered triggers and asked the engine about each of them after every commit and on every tick. With the map lookups,
that was about 7% of a coordinator in `production.yaml`, and it grew with the wait, so it was highest in overload. The seeded simulation never called it.
A trace also had four hold times, although a due acceptance ended all of them.

## Changes

Two builds ran at the same time on 16 cores each, with 64 hosts of `production.yaml` for 12 s, and then swapped their cores. Each cell has both runs.

| Change | Offered | Coordinator µs per trace, before | After |
|---|---|---|---|
| A trace holds its unanswered triggers, and answers them at a commit or on its timer (9ef4301) | 50,000/s | 146.3; 119.3 | 145.1; 116.7 |
| One hold time of 3 s in place of 2 s plus twice the hosts' lag, or 10 s (27e207c) | | Not measured alone | |
| Traces are prefetched 32 at a time, for reports, timers and commits (63b58f1) | 45,000/s | 107.8; 80.5 | 105.7; 79.0 |
| Probe: no queue of reports, so each is applied on arrival | 45,000/s | 142.5; 127.2 | 158.2; 152.0 |

I expected 7% from the first change and got 1 to 2%, which is within the noise: the polling had also brought the traces into the cache for their fold.
It stays because the simulation now checks that an acceptance follows the commit of the hosts' spans, and that each trigger is answered once. A mutation that
accepts while spans are held fails that check. Prefetching took 9 and 11% off the event loop. The probe shows that the queue pays for its 117 lines.

## After an election

A leader's restart at 70,000/s caused 7,799 and 9,962 refusals in two runs, with idle cores. A log of the admission's measures showed two causes:

- Agents repeat every unanswered trigger, which is now 0.7 s of them. Those used the whole burst allowance, which was meant for the election's own delay.
- A new leader has no rate of stored bytes, so its limit on bytes was the fixed allowance, against which each inherited trace counted at full size.

Both limits now allow for twice the inherited traces. At 35,000/s on 16 cores, refusals fell from 246 and 769 to 0 and 0.

## Overload of the coordinators on a mixed fleet

With all three coordinators on two cores and 50,000/s offered, they admit every trigger for the first 4 to 5 s of the storm, because a trace leaves the backlog before
its fold and its second revision are paid for. In a run at 82 µs per trace, the goodput was 24,300/s and 99.84% of the rare name was complete. In four runs on a slower machine, at
153 to 196 µs, the admitted work took 10 s to clear, and only 63 to 73% was. With one core for all three and 60,000/s offered, a gateway's ack took up to 3 s.
Counting all unanswered triggers as backlog would end the overshoot. It was not built, because it would refuse a step in the rate that the cluster can take, and every slow disk would cause refusals.

The rare name was refused because the shard admits in bursts. After a second in which the storm's name was refused entirely, the rare one had over half of its decayed usage.
With all coordinators on one core and 40,000/s offered for 20 s, the goodput was 7,700 to 9,400/s in every run:

| Build | Rare name complete, % |
|---|---|
| Before | 95.4; 97.5 |
| The burst allowance follows the stored rate (7a3beb2) | 95.8; 99.6; 98.6; 96.9 |
| That, and usage has a half-life of 4 s instead of 1 s | 99.998; 99.944; 99.984; 99.898 |
| **The half-life alone** | 99.846; 99.900 |

The smaller allowance was reverted. On a step to 60,000/s near capacity, it completed 96.0% against 98.7% in one pair, and both builds completed all in the other.
