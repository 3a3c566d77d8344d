# Replacing and removing an agent

**Problem.** At `a31326f`, restarting five agents in turn made 49 of 60 whole OTLP traces `incomplete`, because each downtime
was a loss interval. A host that was stopped on purpose stayed a candidate for an hour.

## Takeover

| Question | Rejected | Chosen |
|---|---|---|
| Listeners | `SO_REUSEPORT` resets the connections in the old accept queue. A child that inherits them cannot be in another pod. | Descriptors over a Unix socket in the buffer directory. |
| Requests in progress | Waiting for them makes the pause as long as the slowest client, up to 20 s. | The old process releases the buffer at once, and relays their spans. |
| Idle HTTP connections | Closing one fails a POST that is sent at that moment, and not every exporter retries. `Connection: close` on the next response keeps the old process until every client has exported again. | The descriptor moves between two requests. gRPC has GOAWAY. |
| Producers' connections | Moving them needs the state of each half-read message. | They reconnect. The released library already repeats unanswered triggers. |

Only the chosen options were built. Three details would have lost data without an error:

- `net/http` may read the first byte of the next request before it reports the connection as idle. So a connection moves only if
  nothing was read since its last write began.
- A span that is larger than its subqueue is assembled in the agent's heap. The partial spans are passed on.
- A producer reported loss as soon as a record waited in its heap, which any pause causes on a busy host. It now reports the backlog's
  age, and loss only for a drop or an exit.

Both supervisors need help. systemd follows `MAINPID=`, which the new process sends before it lets the old one exit. The kubelet restarts
a container that exits, which would take the buffer back, hence `--idle-after-takeover`. Neither supervisor was run: the unit's reload
command was run in a shell, and the notification is tested with a socket.

The new process maps the buffer and fills its page table before the pause, and skips verification after a clean close. With 1 GB and
9,800 triggers/s, 12 pauses on a dedicated machine took 11 to 39 ms, and pin p99 was 25 to 36 ms against 24 to 26 without them.
On a loaded machine the old process took 2 to 20 ms of a 25 to 62 ms pause, and opening the buffer most of the rest.

## Drain

SIGINT exits at once, so that local clusters stop quickly. The servers close before the departure is proposed, because a span
that is acknowledged after it would be on a host outside the fleet.

## Waiting rule triggers

A mapped table of 16,384 full-size slots would take 9 MB, more than the smallest buffer, and a periodic snapshot loses the latest
triggers in a crash. They are appended to a file on tmpfs instead, before the export is acknowledged.

## One pause detector

The uplink's timer, the pipeline's lock and the buffer's clock each detected a pause, with thresholds of 1 s, 10 s and 2 s. Now
`DrainInput` returns the time up to which input is complete. It covers a stopped process, an accept queue, a producer's backlog and a
producer without a queue, and the feed's acknowledgement waits for it.

## A successor that cannot connect

A new agent with a wrong address or wrong credentials took over, and both pods then failed `/readyz`. A DaemonSet rollout does not count
an unready old pod against `maxSurge`, so that, or a coordinator outage, would replace every agent at once.

| Option | Verdict |
|---|---|
| Hand the buffer back after a failed takeover | Not built: a second handover, and a loss of coverage in between. |
| Connect fully before the takeover | Not built: the hello ends the predecessor's sessions. |
| Take over if the predecessor is disconnected too | Not built: a wrong setting would then spread during an outage, and outlast it. |
| Complete the stream handshake with one coordinator, then close | Built. It checks address, certificate, role and protocol version. It does not detect another cluster with the same credentials. |

The chart uses `/readyz` as startup probe and `/healthz` for readiness, which makes readiness latch with no new endpoint. The chart is
rendered and linted, but this behavior has not run on Kubernetes.
