# Congestion of the coordinators' network

Question for the fleet: can 9 coordinators absorb the brief's storm of 100 KB traces? Each has 444 agents, so the feed alone is 100 MB/s of
the 130 to 300 MB/s that a machine's overlay network sends. One machine's loopback has no such limit.

## The collapse

`fleet-brief.yaml`, 4,000 agents, 9 coordinators of 8 cores, at `c9318a6c`. One run. Half of one coordinator's processor time was stolen.

| Time | Event |
|---|---|
| 9 s | That node's network filled. Its round trips rose to 1 s, and its retransmission timeouts to 3 s. |
| 10 to 30 s | Raft streams, links and agents' connections timed out. |
| From 30 s | About 4 elections and 100 TLS handshakes per second |
| 430 s, 6 minutes after the last trigger | The same. 760,000 traces were still deferred, and one node had sent 745,277 replays. The check could not read the traces. |

The state sustained itself. A new leader repeated the feed from the last written position to each of 4,000 hosts. That included every deferred key since, up to 500 KB
for each host and shard. The replays overflowed the links, whose end caused further replays and elections. The credit window made it worse: it grew with the
hosts' lag, which was the network's own queue.

## Changes

| Change | Reason |
|---|---|
| A new leader asks a host for its position, and omits the deferred keys up to it | It uses no answer to a key from before its term. A replay is then about one window of keys. |
| The heaviest name and the backlog get a share of the window, which follows the delay | Nothing else limited span data to what the network carries. |
| A lag that the network's queue explains neither grows the window nor refuses | Deferral removes it. |
| Few grants while most hosts are behind | Their spans arrived later with no credit, after a revision with nothing in it. |
| Timeouts follow the round trip, replays wait for their link, and repeated fragment writes have a budget | Each had added load when the network was full. |

## The signal

The first three runs had 1,000 agents and 15,000 triggers/s on 9 coordinators of 4 cores, with a limit on each node's bandwidth. One run each, and none had a violation.

| Signal and rule | Limit | Refused | Pin p99 | Stored per second in the peak |
|---|---|---|---|---|
| The worst link, 50 ms, integral only | 400 Mbit/s | 1,035 of 490,524 | 2.1 s | 3,167; invalid, 1.0% of triggers were late |
| The same | 700 Mbit/s | 0 | 0.84 s | 6,983 |

The share needed 2 s to fall to the part that was in use, and the store's queue reached 2 s meanwhile. So it is now cut to that part at once, and the store's delay counts too.

**Wrong guess: the worst link.** At full size, at `9666a374`, four of the nine machines had 25 to 50% stolen. Nothing collapsed, but the share stayed near its floor of a sixteenth, and 3.2 million traces
drained at about 4,000/s, so the run was ended. The median delay was under 10 ms. Single links met a retransmission timeout, and each such spike cut the share to the load of that
instant, which was often near zero between two segments. The signal is now the highest median of any node, the target is 100 ms, and the cut is to the recent peak.

**Wrong guess: the worst node.** In `fleet-ordinary.yaml` on 21 coordinators at `a5b61222`, one starved node had a delay of about 100 ms, and all others under 30. Every shard's share fell to 0.2,
and 64% of the storm was deferred. (That run is invalid: agent machines had up to 70% stolen.) The delay of one peer in eight now counts a quarter.
