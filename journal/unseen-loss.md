# Loss that no component reported

Three cases could give a trace that was partial without saying so. Each was found by reading the design, not by a failed run.

## A service without a queue

Until its first handshake a service records into its heap, and the agent answered broadcasts with "nothing, and no loss".

| Option | Why not, or why |
|---|---|
| Delay the agent's first answer | Covers only the agent's start, and no paused service. Kept for the first start on a host, where no file exists yet. |
| Connect inside `NewProvider` | A service would block on a paused agent. |
| A loss interval for every new queue | Each service start would make concurrent traces incomplete. |
| A shared lock on a file beside the socket (chosen) | The kernel keeps it while either side is paused or down. It costs two system calls for each frame with broadcasts. |

## Services of a restarted agent

A dead host is `missing` from a trace that uses one of its services. A restarted agent announced none and overwrote the registry. Keeping the
list in the buffer would fail when the buffer is lost, so the registry and the hub accumulate it. A service that has left a host therefore
still counts there, which can only make a trace incomplete.

## A segment that no replica holds

The leader recorded a loss after 30 s, so that the shard stayed readable. But an unmounted disk looks like an empty one, and a trace could fall
back to an earlier revision with no sign of it. Reads now fail until a copy returns or an operator gives the segment up. The catalog then keeps
the fingerprints of the segment's traces, because a replica that is rebuilt later cannot derive them. If they are unknown, every older trace of
the shard is marked.

## An overwritten parent that is older than every surviving span

An OTLP storm at 60,000/s, on a machine that stalled, had 8 `unlisted_host` violations among 400,000 incomplete traces. In the one sample
that was inspected, the missing visit was the root. The start of a request is estimated from the spans that survive, so a host that
overwrote only an earlier span appears to have lost nothing. Listing every host that has wrapped would make `missing` useless. An inferred trace
that has a gap and a `history_expired` host now checks 5 s further back. A script reproduces the case.

## A leaf on a host that had wrapped

The next two runs with the same seed stalled too, with 26 and 84 `silently_partial` and 2 and 12 `unlisted_host` violations. In all 84, the
missing host was a `host_unverified` warning. Triggers were accepted seconds late, hot hosts held 2.1 s, and a missing leaf leaves no gap.

A warning suits a host that is down, because one always is. It does not suit a host that wrapped: the busiest hosts wrap first and are the
likeliest to be on the path. An expired history now always makes a trace with OTLP spans incomplete. The cost is that one host with a short
history makes every older inferred trace incomplete, with `confirmed: false`. The same seed then stalled again and had no violation.

## A trace that was overwritten while its shard had no leader

A promise check found a `not_found` trace that did not list the host of its spans. The record was not kept. One cause, which a script
reproduces, is that a trace with no span was dated from the new leader's start. It is now dated from its acceptance.
That fix was too narrow: the independent check then found 4 `complete` traces whose only surviving spans had arrived after the acceptance. The rule
now covers every trace that still needs a proof.

## A stored loss that a later revision forgot

The independent check saw an `incomplete` trace become `complete` without its lost spans. A host had evicted its summary and then received a
late span, so a revision stored the new summary's tag. The next traversal dated the request from that young summary, found no loss since then,
and dropped the stored entries. The manifest now records that the age is lost. An entry for an expired history, a lost buffer or a host that has
left the fleet is never dropped. The simulation had no span later than 2 s; with late spans after an eviction it fails at seed 4 without the fix.

The same check found a second cause. A pin for a late span skips the stored spans, so its age lacks their export delay. A report with skipped or
evicted spans now marks the age as lost too. Storing the request's start would have let more traces recover, but it needs two leaders' clocks to agree.

## A host that returns before the last pass

With OTLP at 10,000 triggers/s, one of 24 agents was cut off for 7 s. 1,393 traces were `complete` without its leaf spans, with a
`host_unverified` warning. The host was back within a second of their finish, but had overwritten them by the last pass at 36 s.

An earlier last pass for all such traces would add half to the broadcast bytes whenever any host is down. The leader now sends their fingerprints only
to a host that returns. A run with a 7 s partition and a 10 s pause then had no such trace (shared machine, one run each). A host that stays
away for longer than its history is still only a warning.

One recheck was too few. Exporters retry with a backoff: in OTLP seed 503, 30 visits reached a restarted agent 3.7 s after its return
and were overwritten before the last pass. The host is now asked every 3 s for 20 s, and a new leader continues that.

## A trace with no record

A trigger waited 9 s in a dead agent's queue, and the only span was overwritten before the acceptance. The trace was `not_found`
and did not list that host, because nothing dated the request. It now lists every host with under 20 s of history, the size that
a buffer is meant to have.

## A repeated trigger while a host is down

A second trigger must not make a complete trace incomplete because a host has since died, so the leader ignored new failures unless
the trace had grown. But such a host may hold a span that arrived in between, and the trace was `complete` with no warning. The
independent check found that by reading the code. The host is now a warning, and is asked when it returns, unless breadcrumbs prove
the host set.

## Records that waited for a paused agent

A request's root waited 13 s in a producer queue while its agent was paused, and its callee evicted the trace meanwhile. The service's
clock was an hour off, so the request was dated from its arrival. The callee seemed to have lost nothing and was not listed.

| Option | Why not, or why |
|---|---|
| A monotonic timestamp in each queue record | It costs a clock read per record in the service, and containers can have their own monotonic clock. |
| Drain the queues before the agent advances its clock | The buffer would also date its evictions too early, and claim more history than it has. |
| Blame any wrapped callee of an unmatched call | Every host has wrapped, so `call_unresolved` would never appear. |
| The buffer's header logs the agent's stalls (chosen) | It costs one comparison per batch. A record with no usable timestamp is dated from the start of the stall that it followed. |

## Exports in the accept queue

A resumed agent defers broadcasts for 1 s, which I had assumed enough to read the waiting exports. But at its connection limit it
replaced a connection only after 250 ms of idleness, so the accept queue drained at about the rate at which it had filled. In three
recorded runs 25 traces were `complete`, with no warning, while their export waited there. One never gained the span.

Responses now close their connection while others wait. For any backlog that still lasts 750 ms, the agent reports possible OTLP loss until
the queue is empty. A stored loss interval would have been simpler, but would mark traces whose spans then arrive.

## A call that an open visit lost

A buffer was rolled back to a copy with a visit's start and without its call. The trace timed out as `still_running`, and asked no other
host, because only the visit's end record shows that a call is missing. Broadcasting at every such timeout would list each host with under
35 s of history. The trace now broadcasts as soon as the host of an open visit reports a loss, which also finds the callee in time.

## A trace ID that the service chose

A parent context with only a trace ID looked like a trace that had lost its first visit, so I made it a root visit. That was wrong: two hosts
may choose one ID with no call between them, and the trace then closed with only one of them. A review found it. Such a parent now counts as
remote, which costs a broadcast and the 6 s wait.
