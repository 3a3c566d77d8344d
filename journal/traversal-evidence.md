# What a traversal stores, and when it reads it back

## Problem

A new leader, a repeated trigger and a late span must continue from a stored trace, when its hosts may have forgotten
it. Every manifest byte is stored three times, and a typical storm trace has only 1,080 bytes of spans.

## Options

| Evidence in the manifest | Size for 6 hosts | Outcome |
|---|---|---|
| Call graph, incarnation, summary ID, pin ID and offset per host | About 400 B (calculated) | Not built |
| Names and span counts only | About 100 B (calculated) | Not built: every lost release would reopen its trace, and stored spans that are later overwritten would count as lost |
| Per host, a 4-byte summary tag and the lengths of the traversed prefixes; only unmatched calls | 137 B (measured) | Chosen |

Spans and breadcrumbs have a stable order within a summary, so a count identifies a prefix. Loss is whatever was
evicted beyond that prefix. A reminder with equal counts is released without a Raft entry.

Loading is lazy. A trace that breadcrumbs close without loss holds everything, so it is stored as revision 1 with no
read. Any other trace loads before its first store. If the load finds a revision, the trace discards what it has and asks
its hosts again. That costs one more round on a rare path, and avoids code that merges two states.

## Proof without breadcrumbs

A broadcast reply proves the time from the host's horizon to the pass. The last pass alone is not enough when a hot
host's history is shorter than the settle window, so a trace keeps pointers to all its passes and chains them. Replies
are sorted once per pass, and a trace reads only the prefix of doubtful hosts.

Timeouts exclude pauses of the leader, but ages must not: on the timeout clock, a request seems 25 s younger after a
25 s pause, and a host that has wrapped since would seem to prove it.

## Cost

`go test ./internal/coordinator/traversal -bench Trace`, first version, with 100 exact traces in flight; one run on a
shared machine at load 90:

| Trace | Per trace | Per host | Allocations |
|---|---|---|---|
| Exact, 6 hosts | 2.4 µs | 0.40 µs | 0 |
| Exact, 300 hosts | 571 µs | 1.9 µs | 379 |
| Inferred, 6 of 128 hosts | 27 µs | 4.5 µs | 43 |
| Inferred, 6 of 4,000 hosts, including all replies | 36 µs | 6.1 µs | 43 |

## The search for gaps in a mixed fleet

With a stock SDK on a fifth of the hosts, nearly every first revision has a gap. It was searched up to three times, with more decoded parts each
time, and again after the hold for late records. `expectsGap` now compares two counts first, so such a trace is decoded once and searched once.

| | Before | After |
|---|---|---|
| `BenchmarkRevisions`, 20 counted hosts (two alternating runs) | 10.8, 10.2 µs | 9.8, 9.6 µs |
| The same with 4 stock hosts and three revisions, with no hold | 39.1, 49.7 µs | 37.9, 43.8 µs |
| Package `evidence` in a coordinator's profile: `fleet-ordinary.yaml` with 30 hosts at 650 triggers/s, one run each | 11.2% | 8.8% |
| Of that, the search without the decoding | 2.6% | 1.2% |

What remains is flat. Decoding is 3%, and happens once per span. The rest grows with the revisions, of which that run had 3.3 per trace, because
stock spans arrive over 5 s and a late span is stored within 2 s. To keep counted parts encoded for the later revisions was not built: a stock span
whose parent is still in another exporter needs them decoded anyway.
