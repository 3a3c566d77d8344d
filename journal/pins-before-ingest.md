# Pins before ingest

An agent that was short of CPU lost accepted traces. Each frame and each batch of triggers first drained all producer queues, so with
many frames in the socket, ingest took most of the CPU and overwrote the spans that the later frames asked for. In 20 s of
`slow-hot-host.yaml`, 34,296 of 71,043 accepted traces were `evicted` or `history_expired`.

| Option | Why not, or why |
|---|---|
| Read all waiting frames, then drain once | A probe had no incomplete trace with one slow agent, and 4,523 at three times capacity. That one drain, and all OTLP input, still overwrite. |
| Pin first and drain afterwards | Not built. The spans of a request that has just ended are still in the queue, so most pins would need a second report. |
| Let ingest advance by a fixed amount between two checks for triggers | Not built. It bounds the loss and does not prevent it, so `history_s` would need a margin. |
| Evict ahead into a reserve, at moments when no trigger waits (chosen) | Input that fits the reserve overwrites nothing, so the readers of triggers still drain first. |

The reserve is a sixteenth of the page pool, from 384 KiB to 4 MiB, and is restored when a quarter of it is used. That costs at most
0.5% of the history of a 1 GB buffer, and 6% of the pool of a 64 MB one. A span or trace that seals more than the free pages evicts at once.

A trigger is in a socket or in the goroutine that read it. Package `gate` therefore needs no hook in any protocol: it wraps the
connections, and one `ppoll` call and a flag for each reader tell whether a connection is clear. Each must be clear once, not all at the
same moment, so that steady traffic on many connections cannot starve ingest. An HTTP connection stops counting once its request
turns out to be no trigger, because an export waits at the gate itself.

The first flag said that the reader was inside `Read`. It stayed set between the system call and the return, when the socket was already empty, and
the gate polled just then, because `Read` wakes it. With 18 test processes on 6 cores, a waiting trigger lost its span in 29 of 370 runs. Package `rawsocket` now
counts its system calls, and a reader is idle only after one that found no input: 0 of 274. A connection is also clear once its reader has emptied the socket and come
back, so a saturated reader, which never finds the socket empty, does not starve ingest.

Eviction also waits for a pin that has not copied its trace yet, as while the spill file lags. Before, it waited for 250 ms.

With the gate, the same run evicted nothing of an accepted trace. But 20,162 of 58,804 had `spans_dropped`: the slow agent spent its CPU on
pins, its ingest fell seconds behind, and its service's backlog overflowed. An agent cannot prevent that. Its acks show the lag of its
input, and admission has to refuse by it. Once it did, one run accepted 28,372 traces, and all were complete.

## Sources that were evicted before their spans

`history_s` counted spans that could not be read. A span refers to its resource and scope by a position in the summary log, taken when it
arrives. With small traces, the fragments of the whole recent log come between that position and the span's own fragment, which is more than the
summary log retains. Sealing now renews the source. One case remains: sources that together exceed about 1% of the pool, and alternate, are
appended at each change, and can push out a source before its spans are sealed. Those spans are reported as evicted.

## Coverage of each input

| Case | Before | Now |
|---|---|---|
| A plug-in process is silent for 5 s with no final export | Forgotten | A loss from its last watermark. A takeover passes the watermarks on, and a crash the oldest one. |
| A library process exits before it has a queue | Nothing | A loss |
| Stock SDKs after an outage | The status waited for up to 20 s, and then counted as proved | The loss lasts for 8 s plus the outage, and at most 150 s, because gRPC reconnects with a backoff of up to 120 s and 20% jitter |
| An outage of a host with only library input | Nothing | A loss for traces with a gap, and for all once the host has had OTLP |
| A new buffer on a host that has had an agent | No retries expected | 20 s of retries |

The cost is that a plain restart of a host with stock SDKs leaves about 8 s of traces `incomplete`. `--takeover` has none.

Seed 1129 of `random-faults.yaml` with 6 coordinators then had no `unlisted_host` in two runs. It had 199 and 301 `lost_after_acceptance`. The samples
are spans of one host that lost its buffer 7 s after their acceptance, while all coordinators were down. Why they were not stored in the 2 s before
that outage is not known.
