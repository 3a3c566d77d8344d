# D251: a 202 does not wait for a host that has resumed behind a failed path

This reproduces the remainder of [D7](bug-acceptance-precedes-storage.md). It is open.

- **Found by:** A model that tested the core and wrote none of the code.
- **Symptom:** An agent was paused for 4.5 s, and its path to its gateway failed meanwhile. It resumed and acknowledged a span. A trigger got 202 after 0.7 s, the host
  lost its buffer, and the span was lost. The trace lists the host.
- **Cause:** The 5 s for which an acceptance waits count from the start of the host's silence, not from the trigger. The agent needs some seconds to change its gateway.
- **Failed attempt:** A build that waited for a silent host until its lag was 10 s passed with a pause of 4.5 s. With a pause of 10.5 s it answered 202 after 0.04 s and lost
  the span. So it only moves the limit, and it doubles the time for which a dead host delays all triggers. It was not kept.
- **Why no complete fix exists:** Until its first message arrives, a host that has resumed and a dead host have sent the coordinators the same messages. If all its paths have
  failed, that can last for any time. So a leader that waits for the one also waits for the other, on every trigger until the host expires. The agent cannot close
  the gap by refusing input, because it already holds spans, and the Go library gets no acknowledgment.
- **Not attempted:** The leader could resume its wait when another coordinator hears from the host. That would cover this script except for a trigger within that message's delay.
- **Test:** The expected failure `acceptance_skips_resumed_host.py`.
