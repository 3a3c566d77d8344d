# Timeouts on a congested network

## Problem

`fleet-brief.yaml` on 9 coordinators and 4,000 agents saturated the coordinators' interfaces, and the cluster had not recovered 6 minutes after the load ended. Round trips
were about 1 s, and retransmission timeouts 3 to 4 s. Its logs have 4,044 Raft streams that timed out, 1,551 elections, 3,827 ended links and 36,000 abandoned handshakes.

| Step of the loop | Fixed value that it met |
|---|---|
| A retransmission looks like a dead peer | 640 ms for an election, 1.5 s for a Raft stream, 2 s for a link, 400 ms before a gateway's agents leave it |
| An election or a move causes a replay for each host and shard | Up to 160 KB each, at 250 MB/s for each shard |
| The replays for one gateway's 444 agents overflow the link's queue, which ends the link and all its sessions | 64 MiB. About 3,000 of the links ended with a reset or an end of file, mostly within frames of that size. The overflow is an inference, because it is not logged. |

[Deferral](deferral.md) has the cheaper replays and the window that follows the network's delay. This file has the connections.

## Options

| Option | Verdict |
|---|---|
| Longer fixed timeouts | Not built. Every pause or power loss would cost that time. |
| Double a timeout each time that it expires | Not built. It cannot tell congestion from repeated faults, and the first round of elections still happens. |
| Dial a new connection, and close the old one only if the new one works | Not built. It adds handshakes during the congestion, and does nothing for elections. |
| **One factor for each node, from its links' round trips** | Built, as `health.TimeoutScale`. Routing carries it to peers and agents. |

Only a link that carries input counts, so a partition or a paused peer raises nothing. The decision to avoid a peer uses the factor of the healthy alternative, and the decision
to close a connection the highest one. Raft gets one tick in that many, and a leader adds the missing heartbeats, because a follower may have the factor 1.

A replay now waits while its link has 1 MiB queued. That needs no node-wide rate, which no constant could get right for both 100 Mbit/s and 25 Gbit/s.

## Results

Six coordinators and 40 agents in one network namespace on 4 cores, `burst.yaml` at 1,500 triggers/s. From 3 s on, an HTB class with a queue of 4 MB limited what each coordinator sends
for 16 s. One run each. The rows after the first also have the new window and replays, so only the counts of timeouts isolate this change.

| At 8 Mbit/s | Raft streams closed | Links ended | Terms ended | Answered 503, of 23,013 |
|---|---|---|---|---|
| Fixed timeouts | 67 | 17 | 12 | 10,212 |
| The factor follows the last two answered probes | 8 | 0 | 10 | 9,659 |
| **It also counts the time in which other input overtakes an answer** | 0 | 0 | 3 | 6,347 |

Two answers took over 2 s after a sudden onset. At 40 Mbit/s no timeout expired in either version. This setup has no packet loss and too few agents for the
loop to sustain itself: the old code also recovered when the limit ended.

The first version made an agent move six times within 3 s of a stall's end, because the three gateways' reports arrived at different times and all called themselves slow.
While all its gateways are congested, an agent now ignores that claim, and moves at most once in as many seconds as the factor.

The next run at full size on 9 coordinators had no ended link, no Raft stream that timed out and no election without a transfer in its first 150 s. The factor reached 8 on one node.
That run also had the cheaper replays and the new window, and other machines.

## What remains

- At a sudden onset all nodes can call themselves slow, because the peers' delays travel with the answers that are late.
- A node that receives but cannot send raises its own factor, so its peers close their links to it after 16 s. They mark it silent after 400 ms as before.
- Calls between coordinators keep their fixed timeouts.
