# H12: a trace stays `collecting` past 40 s

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** It happened while a request streamed spans, after a failover, and under repeated triggers.
- **Cause:** The deadline was not checked during a fetch. A new leader counted from the latest trigger.
- **Fix:** At the deadline the leader awaits only the data that hosts had at the trigger. Replicas keep the time of the oldest unfinished trigger. From 40 s on, a read says `incomplete` while later triggers are pending.
- **Test:** deadline_test.go in `traversal`.
- **Cost:** 8 bytes for each pending trace.
- **Remains:** Snapshots lack that time. A request that keeps streaming reads `collecting` again right after each status.
