# W242: a Java span with a link is returned twice behind a Collector

- **Found by:** A model that tested the agent, the connectors and the clients and wrote none of the code.
- **Symptom:** With the Java plug-in and a stock exporter whose Collector forwards unchanged to the agent, each span with a link to an extracted context was returned twice,
  with `span_id_reused`. So was a span with an all-zero link ID.
- **Cause:** The agent removes the `retrace` member from the links of counted spans only, and a Collector writes an all-zero ID as an empty one. `HashContent` compared both.
- **Fix:** It ignores that member of a link, and all-zero IDs.
- **Test:** `TestContentHashIgnoresWhatTheAgentOrACollectorRemovesFromALink`.
- **Cost:** On a read, one copy of each link's trace state, for spans whose ID occurs twice. Not timed.
