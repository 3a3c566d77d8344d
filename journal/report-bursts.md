# Bursts of reports

**Problem.** A fleet with stock SDKs needed 1.0 to 1.7 pin requests per trace, although nearly all pins fit the feed's credit. Each cost a round trip and urgent work on the leader.
A count on the agents showed that 62,943 of 62,949 reports that omitted their data did so while they answered one frame. One export of 5 s makes thousands of pins, and their
reports exceeded the send queue's limit of at most 3 MiB, on an idle socket.

| Option | Verdict |
|---|---|
| A larger limit | Not built. A host with 5,000 visits/s would need over 10 MB, which a small agent does not have. |
| Leave the rest for the next batch, and withhold the ack | Not built. Every trace of the fleet waits for the slowest ack. |
| Release the buffer's lock until the queue is empty | Not built. The routes and the due shards could change in the middle of an ack. |
| **Wake the writer at the limit, and wait up to 20 ms for it under the lock** | Built. After one timeout the connection counts as congested, and omits data without a wait until its queue is empty. |

The memory is as before: one queue that is being written, and one that waits.

**Result.** `fleet-ordinary.yaml` reduced to 100 hosts of 16 MB and 2,900 triggers/s, with no faults, one run each:

| | Before | After |
|---|---|---|
| Pin requests per trace | 0.91 | 0.014 |
| Coordinator CPU per trace | 561 µs | 569 µs |
