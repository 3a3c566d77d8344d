# Overload with half a second of history

A model examined why `storm.yaml` at 260,000/s stores accepted traces that lack spans ([D27](bug-hot-host-overwrites-accepted-spans.md)). It is not fixed.

## The loss

The [profiled runs](cost-of-fixes.md) lost spans only on the hot hosts, as `evicted` or `history_expired`, at `f6c4e16` too. The traces are `incomplete`. Those hosts had as little as
0.5 s of history, and the p99 from a trigger to its last pin was over 1 s. The first sampled losses followed the end of the ramp.

From the code: admission holds the hosts' lag or the leader's queue at 250 ms, and does not count up to 400 ms of delay that most hosts share. A change of the rate shows about 0.4 s later.
Only the burst allowance depends on the history. So the delay that admission permits can exceed the history, and refusals do not slow the ingest that overwrites it.

A scaled-down run with 12 hosts of 24 MB, all nodes on two cores and 50,000 triggers/s listed 825 and 281 such losses after the fixes, and 8 at `f6c4e16`. With 500 MB it listed none.
The machine was shared, so these counts do not compare the versions.

## The lower goodput

The profiles show no quadratic or repeated step in the agent. A coordinator now loads each trace's history before its first write, and keeps the trace's records until then and assesses them again.
`HandleLoaded` took a tenth of its CPU time, and its share of garbage collection rose. The load keeps a known loss from being forgotten, so it stays.

## Failed attempts

The pacer's delay was multiplied by up to 2, or up to 4, where the hosts' mean history is below 8 s, and the burst allowance ended at half the target delay.

| Factor | Accepted storm traces that are whole at 260,000/s, % | Goodput at 50,000/s on four shared cores |
|---|---|---|
| 1 | Not run | 28,036; 15,189 |
| 2 | 97.32; 98.99; 99.71; 98.35 | 14,797; 7,089 |
| 4 | 99.88; 98.87; 99.92; 99.91 | 13,677; 4,276 |

Seven of the eight large runs were invalid, on a machine that waited long for its hypervisor. Every one lost spans, so neither factor was kept.

Two more ran in the scaled-down case on an idle machine, 12 times with the change and 12 times without. Neither lowered the loss, and the second refused up to 7% of the rare name.

| Change | Traces with an `evicted` span: median (range) | Without it |
|---|---|---|
| A window on the triggers that the hosts have not answered, of 0.3 of their history at the cleared rate | 219 (5 to 877) | 192 (3 to 871) |
| With under 2 s of history, an agent refuses a trigger that it cannot pin provisionally | 49 (5 to 1,152) | 56 (5 to 1,024) |

## The part that is no overload

With the same buffers, 80,000 requests/s and only 1,300 triggers/s, nothing was refused and the pin p99 was about 50 ms. Each of six runs still had 13 to 17 traces with an `evicted` span.
Requests last up to 1.5 s and the history was 0.4 s, so those spans were probably overwritten before their trigger. No admission can prevent that, and the expected failure in test/knownissues
counts such traces too. None of the runs of this section and the last table reported `lost_after_acceptance`.

## Not tried

While its history is short and its feed is late, an agent could delay eviction, so that input waits in the services. That needs the feed to say up to which admission time it is complete.
