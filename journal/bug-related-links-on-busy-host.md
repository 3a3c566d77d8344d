# D32: `related.links` found nothing on a busy host

- **Found by:** a model that tested the core and wrote none of the code.
- **Symptom:** With other traffic and an acceptance of 0.5 s, 6 of 6 triggers got 202 without their linked trace.
- **Cause:** The links were read after the acceptance and only from the ring, whose compaction discards pinned and stored spans.
- **Fix:** The agent reads the trace before the submission and again after the acceptance, from the ring and from its pin. If a takeover falls between
  the two, the successor has only the second read.
- **Test:** `TestRelatedLinksOfAPinnedOrStoredTrace`.
- **Cost:** A second read for each API trigger with `related`, and one read for a refused one. Not measured.
- **Failed attempts:** None.
