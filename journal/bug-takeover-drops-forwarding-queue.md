# D36: a takeover dropped the forwarding queue

- **Found by:** A model that tested recorded histories and wrote none of the code.
- **Symptom:** During an outage of the destination, none of 100 queued spans arrived or was counted.
- **Cause:** The old process discarded its queue after 2 s.
- **Fix:** It passes the queue to the new process. Spans that an exiting agent cannot pass on are logged.
- **Test:** `TestTakeoverKeepsTheForwardingQueue`.
- **Cost:** An optional field in the takeover protocol. A batch whose answer was outstanding may be sent twice.
