# W27: a lost span to which nothing refers

- **Found by:** The project's own fault runs.
- **Symptom:** The trace is `complete` without it.
- **Cause:** No Retrace process ever sees the span.
- **Fix:** None for a span in an SDK. The last section covers one that an agent had taken.
- **Test:** An expected failure in test/knownissues.

## What could be observed

- The agent learns of a stock SDK only from its requests. A killed process and one that flushed and exited both end an idle connection in the same way, and one that
  has not exported yet has no connection. Recording a loss at every closed connection would mark all traces of a fleet with one HTTP exporter whose keep-alive expires.
- OTLP has no count of the spans that an SDK dropped, and none of a span's children.
- A span that ends after the status and dies with its host: marking it needs every trace of the late window to become `incomplete` whenever any host dies.
- One case had a witness and is fixed: a host that lost such spans while it was expired (bug-expired-host-returns-with-loss.md).

This is reasoning from the protocol.

## A late span is lost with its host's buffer

- **Cause:** A finished trace awaits no host. If no leader had heard of the late span, the buffer was its only evidence.
- **Fix:** The agent lists in its data directory each watched trace with a record that no leader has requested for 1 s. A new incarnation gives each a record of an
  unconfirmed loss, which reopens the trace. No other trace changes, and a host that is answered in time writes nothing.
- **Test:** `TestLateSpanThatIsLostInARebootDuringAnOutageIsListed`, and unrequested_test.go in `agent/buffer`.
- **Cost:** One fsynced file of up to 128 KiB each second while the list changes, which a takeover waits for. A whole trace is `incomplete` if a crash loses the buffer within 1 s of the span's delivery. Not measured.
- **A failed attempt:** Reopening all watched traces of a host that has lost its buffer. [W15](bug-refused-late-span.md) has the measurement. It also misses a host that never returns.
- **Remains:** The data directory is lost too, the buffer is lost within 3 s of the span, the list is full, or the host has only an [inexact match](bug-late-spans-after-takeover.md) of the trace's key.
