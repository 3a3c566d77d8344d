# D7 regression: one agent's restart delays every trigger by 5 s

A model that tested the fix of D7 and wrote none of the code found it.

- **Symptom:** After a restart every 202 took 5 s. If that agent stopped again meanwhile, 22 of 100 unrelated triggers got 503.
- **Cause:** A restarted agent holds its watermark back for 8 to 20 s, because exporters may be in a backoff. Acceptance waited for that watermark, although the host did not hold those spans.
- **Fix:** The ack says which part of the backlog is that backoff. Acceptance ignores it, and the status still waits.
- **Test:** `TestBackoffOfExportersDelaysTheStatusButNoAcceptance`, `TestBackoffOfExportersIsReportedApartFromTheBacklog`.
- **Cost:** An optional field of FeedAck, which a restarted agent sends with each batch during the backoff. Not measured. An agent of an earlier release still causes the delay.
