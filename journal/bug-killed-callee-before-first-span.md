# W29, W32: a host with no recent OTLP span has no export wait

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace was `complete` without the span of a killed plug-in process, or while a stock exporter held it.
- **Cause:** The agent subtracted the plug-ins' export wait from their lag, but announced that wait only after a first span. It also dropped the wait after 10 idle minutes.
- **Fix:** A plug-in's watermark counts as its input, and the wait lasts for the life of the buffer.
- **Test:** The test of roles and export waits in agent/buffer/feed_test.go.
- **Cost:** One stock span delays every status by `export_wait` until its host has a new buffer.

## The very first stock span

- **Fix:** A trace with a message waits for `export_wait` while some host has announced no service, or for 10 minutes after one has lost a buffer that may have had stock spans. No record counts
  a message's consumers, whereas the absent callee of any other recorded call is a gap.
- **Test:** `TestMessageAwaitsTheFirstExportToANewHost`.
- **Cost:** In such a fleet the status of a trace with a message takes 6 s instead of about 0.5 s.
- **Remains:** The first stock span of a host that already has counted services, or of an unrecorded call. An exporter first connects when it exports, so only a wait of 6 s
  for every trace of every fleet would cover it. Its export adds a revision.

**Open.** No fix of that was built, because of its cost. test/knownissues has an expected failure.
