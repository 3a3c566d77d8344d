# W102: declaring a topic with a comma exempts another topic

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** `retrace unresolved` listed aio-pika's `topic=events,audit`. Declaring it left that call unresolved, and made a trace without the consumer of `events` `complete`.
- **Cause:** Every string of `external_destinations` was split at commas.
- **Fix:** A topic or scope ends only at a newline, or at a comma before `topic=` or `scope=`. `topic=a, b.example` may mean either, so it is refused.
- **Test:** `TestListedNameWithACommaDeclaresOnlyItself`, `TestCommaSeparatesDestinationsOutsideAName`.
- **Cost:** A file with an address after a topic in one string must be changed. Stored settings keep their parts, so a name that was split must be declared again.
