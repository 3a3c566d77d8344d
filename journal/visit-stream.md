# A visit stream for plug-ins on OTLP

## Problem

A restricted pod cannot mount the agent's directory, so its plug-in exports OTLP every 150 ms, with a watermark. The agent knew nothing of the visits since the last export.
A killed process therefore marked every trace of the fleet for 5 s: with one kill every 5 s, 0 of 3,005 traces were `complete`. A frozen one delayed every status for as long as it was frozen.
The agent also could not tell a kill from a partition ([W243](bug-cut-off-plugin-process.md)), or notice a kill after the final export ([W241](bug-kill-after-sdk-shutdown.md)).

## Design

The thread that starts a visit writes its `S` line to a second TCP connection. [The format](../docs/formats/counted-visits.md#visit-stream) has the rules. The watermarks stay, and a stream only advances them.
So every doubt has one answer: drop the stream, and the earlier behavior applies.

| Question | Chosen | Rejected |
|---|---|---|
| Which connection | Its own | That of the exports, which is busy with a request and has a response to read |
| A sidecar buffers the stream, and answers for the process | The plug-in states its local address, and the agent refuses a connection on which it sees another. | Trusting any connection. The proxy's own exit would look like that of the process. |
| A full socket cannot report that it is full | RST, which is not queued behind the data. A kill sends FIN. | A line in reserved space: Node.js cannot set a TCP send buffer. Inferring it from a burst at the agent is a guess. |
| A freeze and a partition are both silent | Keepalive probes, and the time of the last ACK from `TCP_INFO`. The kernel of a frozen process answers. | Probe bytes, which could be sent every 100 ms. A process that is killed with unread input sends RST, and a freeze often precedes a kill. |
| Who reads | The drain before a pin or an acknowledgement, and the request of that process, on a descriptor outside the runtime's poller | A goroutine for each stream: a stack for each process, and a wake-up for each visit |
| Visits from before the stream | The first line has the process's clock, and a later watermark makes the stream count. | A time in the request. A request that the client has abandoned would then end with a FIN that counts. |
| Which visits to abort | A bounded set that pairs the stream's starts with the ends from OTLP, in either order | Repeating the ends on the stream, which would be written three times |

## Cost

The bar was 5% of a real request. Each server had an empty handler and got one request every 3 ms, on two cores of a busy machine. The write is the median of the last 1,000, timed in the plug-in, and the request is the CPU of all processes of the server.

| Server | Write, µs | Request, µs | Share |
|---|---|---|---|
| Spring Boot 3.5 under the Java agent | 17 | 590 | 2.9% |
| Flask under gunicorn | 24 | 1,860 | 1.3% |
| Express in two `cluster` workers | 45 | 1,590 | 2.8% |

These caches are cold. A Tomcat request with warm caches took 220 µs in an earlier measurement, of which this cold write would be 8%. The write was not timed in that state.

## Result

Five hosts ran real services over OTLP. The table has the time from a trigger of a request of one host until its trace was `complete`, for consecutive requests. Each trigger was answered within 10 ms.

| A Node.js process of another host | Requests | Seconds |
|---|---|---|
| Runs | 6 | 0.40 to 0.60 |
| Is frozen, for 10 s | 10 | 0.60 to 1.10 |
| Has been killed | 8 | 0.42 to 0.62 |

With an unresolved parent, the answer waits for the frozen host too: it took up to 0.8 s. `TestFaultOfAProcessConcernsOnlyItsOpenRequest` now runs over both transports.

## What stands in the way

- The kernel probes at most once a second, so a freeze still delays other statuses by up to that second.
- Behind a proxy there is no stream. A refused stream could still carry the starts as a hint, but an HTTP proxy would not pass them.
- A takeover ends the streams, and each process needs one or two export intervals for its next. A process that is frozen across a takeover counts as killed after 5 s.
- A sandbox that dies with its network stack sends no FIN. Its host then has a loss for 2 minutes, where it had one of 5 s.
