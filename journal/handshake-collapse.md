# TLS handshakes on nodes that are short of CPU

## Problem

`TestCertificatesRotateUnderLoad` failed on a starved machine with 503s. With the race detector on 2 cores it passed 5 of 5 runs beside 24 busy processes, and failed 2 of 5 beside 70.

Removing the old authority closes every connection at once. A node then had about 5% of a core, and a handshake took over the 1 s that a Raft stream allowed its dial. Each attempt was abandoned after both
ends had paid for it, and the retries of streams, links and calls kept the nodes saturated. One run logged 457 abandoned handshakes. The cause outlasts its trigger, so a CPU-bound cluster could enter that state after any loss of its connections.

## Options

| Change | Result |
|---|---|
| Raft streams use the hedged dial of the other streams, whose first attempt has 15 s | Worse alone: 1,298 abandoned handshakes, and a node that was never ready. The short attempts still cost the same. |
| Also at most two handshakes with one address, each of which keeps its slot if its caller gives up | One run recovered in 6 s. In another the cluster never formed. The likely cause: calls filled the queue, and each got its slot just before its timeout. |
| Also a separate queue for streams, and a timeout that starts with the handshake | Chosen. |

The old and the new code then ran at the same time, beside 50 busy processes on the same 2 cores:

| | Failed runs | Triggers with 503 in each of those | The outage that this implies, with four senders and 8 s each |
|---|---|---|---|
| Old | 2 of 4 | 52, 56 | About 105 s |
| New | 4 of 6 | 4, 14, 1, 2 | 8 to 30 s |

So the collapse is gone, but the test does not pass more often at this load: one round of handshakes and elections on 5% of a core can take over 8 s, and 503 is then the true answer.
Keeping the old connections until new ones exist would avoid that, but would keep a revoked peer connected.

## Cost

If a path accepts TCP connections and drops their data, two handshakes hold the slots for up to 10 s after it recovers. With a round trip of 100 ms, a node opens at most 20 connections a second to one peer.
