# A90: a takeover of a busy host gave its traces a period of 10 minutes

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** A whole trace was `incomplete` for any fault of the last 10 minutes, or a short history, on another host.
- **Cause:** The lag of the producer queues is unlimited until a process has finished a pass over them. If its ring was full by then, the new process recorded a backlog of the whole late window.
- **Fix:** That backlog starts 1.8 s before the process opened the buffer, which covers the lag and the pause that are too short to be logged. It continues any logged one.
- **Test:** `TestUnknownQueueLagStartsWithThePreviousProcessOrItsBacklog`.
- **Cost:** None.
