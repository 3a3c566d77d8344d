# H5: an ended Go span keeps its parent context alive

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** A chain of 100,000 jobs held 439 MB. It now holds 0.8 MB.
- **Cause:** The span and its context were one allocation.
- **Fix:** They are separate, and a span forgets its parent at its end. The plug-ins' span states had a similar chain of ancestors, which is now cut
  too.
- **Test:** `TestEndedSpanReleasesItsParentContext`. The change to the plug-ins has no test of its own.
- **Cost:** Two allocations for each span instead of one, so the test of allocations has that limit. The time is not measured.
- **Why one allocation is impossible:** The context must keep its parent after the span's end, for its values and its cancellation. A pointer to the span
  keeps its whole allocation alive, so the two cannot share one. Allocating spans in arrays would pass the old limit on average, but a span that never ends
  would then keep its parent's array alive, and that one the next, without limit.
