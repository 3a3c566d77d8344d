# D23: Waiting rule triggers were lost after the buffer directory was full

- **Found by:** a model that tested the agent and wrote none of the code.
- **Symptom:** 200 triggers that matched while the tmpfs was full were gone, uncounted, after a later clean restart.
- **Cause:** After a failed write, only the next trigger or result rewrote the log.
- **Fix:** A failed write moves the log to the data directory at once, which also covers a crash while the tmpfs is full. If both are full, a timer
  and `Close` retry. Triggers are still lost, with an error in the log of the agent, if both stay full until the exit.
- **Test:** `TestLogSurvivesFailedWrites`.
- **Cost:** A new file, `rule-triggers-fallback.jsonl`, which earlier releases ignore. While it is in use, each rule trigger writes to the page cache
  of the data directory.
- **Failed attempts:** None.
