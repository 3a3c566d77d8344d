# The incident page

## Problem

`metrics` and `compare` could name a bad version, but only for someone who knew what to ask.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the figures come from | Three TraceQL metrics queries, or one endpoint | One. TraceQL counts spans, and a count of root spans misses the traces without one. Three queries would also share the processors, and disagree by their sampling errors. |
| The time of a trace | The start of its spans, or its first trigger | The trigger, as in a search. A bar's link then lists exactly the traces that it counts, which the browser test checks. |
| Which spans to compare for failures | All with an error, or those in which it starts | The latter. With the former, the demo's bad version had 20% of the selected spans, because four callers pass each error on. |
| Which for a region of the heat map | All spans of its traces, or those that last at least half of their trace | The latter: the deepest of them is where the time goes. |
| The baseline of a region | Its own time, or the whole range | The whole range. While everything is slow, a region has no other spans. |
| The failing span of a search result | Stored in the header, or read on demand | Read, for at most 2 s. The header is written on the storm's path, and old traces lack it. |

## What the first versions got wrong

- The port of the bad instance ranked above its version, because the caller's span has it too, and a caller's source port stood out in every short selection. Source ports are now left out, a version wins a tie, and the demo's two versions share an address, as behind a load balancer. A port or address that only the bad instances have can still come first in `retrace compare`.
- The comparison took a wider range of span times than the page, to include spans that precede their trigger. Failures from just outside the range were then baseline: 2.1% in place of 0. It now counts whole traces by their trigger.
- With 16 services that all call each other, columns by distance from the entry put the failing service first, under 48 crossing lines. Calls are now added in the order of their errors, and one that would close a cycle is left out.

## Limits

With one processor for queries and 179,000 traces of 100 KB, the counts rested on 500 to 2,100 traces, so a flat rate varied by a third between steps. The total's error is shown, but not that of a bar.
