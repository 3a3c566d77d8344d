# H17: searches and the event loop's inbox exceed the memory limit

**Found by** a model that tested the connectors and wrote none of the code; the inbox by reading.

**How it showed.** Eight searches with `limit=1000` took 540 MiB under `--memory-limit=128MB`. The inbox was not seen to overflow in a real process.

**Cause.** Each result kept all search terms of its trace, and each search kept table columns for every shard, with no reservation. Readers added reports to the inbox however far the event loop was behind.

**Fix.** Results drop attribute and operation terms, a search reserves 2 KiB per result, and only running tasks hold columns. The same searches now take 69 MiB. From memory load 1, an inbox of over 1 MiB takes reports without their inline data, which the engine then fetches within its budget. A reader waits only once the messages without span data exceed a further 1 MiB.

**Test.** `TestSearchResultsHoldNoAttributeTerms`, `TestInboxBoundsInlineDataWithoutDelayingItsReader`, `TestInboxIsBoundedWhileMemoryIsShort`.

**Cost.** A search can get 429. Removed data is sent twice. Speed was not measured. The reservation is an estimate, which a trace with hundreds of services or trigger names exceeds.

**A failed attempt.** The first bound made a reader wait after any report, so triggers and acks on its connection waited behind span data.
