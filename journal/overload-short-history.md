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

## A failed attempt

The pacer's delay was multiplied by up to 2, or up to 4, where the hosts' mean history is below 8 s, and the burst allowance ended at half the target delay.

| Factor | Accepted storm traces that are whole at 260,000/s, % | Goodput at 50,000/s on four shared cores |
|---|---|---|
| 1 | Not run | 28,036; 15,189 |
| 2 | 97.32; 98.99; 99.71; 98.35 | 14,797; 7,089 |
| 4 | 99.88; 98.87; 99.92; 99.91 | 13,677; 4,276 |

Seven of the eight large runs were invalid, on a machine that waited long for its hypervisor. Every one lost spans, so neither factor was kept.

## Not tried

Limit how fast the admitted rate may rise while the history is short, or refuse a trigger that its own host could not pin provisionally.
