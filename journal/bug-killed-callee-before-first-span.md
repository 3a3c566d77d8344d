# W29, W32: a host with no recent OTLP span has no export wait

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace was `complete` without the span of a killed plug-in process, or while a stock exporter held it.
- **Cause:** The agent subtracted the plug-ins' export wait from their lag, but announced that wait only after a first span. It also dropped the wait after 10 idle minutes.
- **Fix:** A plug-in's watermark counts as its input, and the wait lasts for the life of the buffer.
- **Test:** The test of roles and export waits in agent/buffer/feed_test.go.
- **Cost:** One stock span delays every status by `export_wait` until its host has a new buffer.

## The very first stock span

- **Cause:** An exporter first connects when it exports, so no host can rule out a stock SDK. No record counts a message's consumers, whereas the absent callee of any other recorded call is a gap.
- **Fix:** Every trace with a message waits for `export_wait`.
- **Test:** `TestMessageAwaitsTheFirstExportToAnyHost`, `TestMessageAwaitsTheFirstExportToANewBuffer`.
- **Cost:** In a fleet with no stock SDK, the status of such a trace takes 6 s instead of about 0.5 s, and a second revision. Its acceptance and its spans do not wait. Throughput was not measured.
- **A failed attempt:** Waiting only while some host had no service, or had lost a buffer with stock spans. It missed the first stock span of a host that already had counted services.
- **Limit:** A call that nothing records, as through another propagator, is [W45](bug-replaced-propagator.md). Here its callee's export adds a revision.
