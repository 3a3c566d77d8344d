# An agent's CPU time in a storm

Agents took about half the CPU time of a storm on one machine. All figures are from 8 cores of a heavily shared machine, with 32 hosts
and 3 coordinators: `storm.yaml` at 30,000/s, `production.yaml` at 16,000/s and `full-size-traces.yaml` at 3,000/s, for about 16 s each.

| Share of all agents' samples (`perf`) | Storm | Production | 100 KB |
|---|---|---|---|
| Ingest, with sealing | 34% | 34% | 22% |
| Copying into pins, and their compression | 14% | 14% | 40% |
| Kernel | 20% | 22% | 19% |

Below that the profile is flat and consists of cache misses. An ordinary agent slept about 250 times per second, and woke with cold
caches each time: for its service's triggers, for the timer that wrote them, for frames, and for the timer of updates.

| Change | Its own result |
|---|---|
| The presence lock is probed without the Go scheduler | Not measured alone. An earlier profile had that call and the monitor thread at 6 of 194 µs per trace. |
| After an answered frame of 512 bytes, triggers and updates wait for the next answer, and the frame handler does the timer's work | Sleeps per second: 248, 240, 259 to 175, 200, 172. Agents' CPU time over the generator's: 2.53, 2.50, 2.46 to 2.08, 1.97, 2.01, and coordinators' 2.6, 2.5, 2.7 to 1.8, 1.7, 1.8. Four of those six runs refused triggers for lack of CPU. Four earlier pairs showed from 8% less to 2% more. A trigger can wait one tick longer. |
| A table instead of a map for the field codec's keys | Encoding a 5 KB visit, best of 8: 5.4 to 4.9 µs |
| That, and a pin skips attributes by their length | A whole pin of 5 KB, best of 8: 8.2 to 7.2 µs |
| A plug-in's records prefetch their traces, as spans do | Not measured alone. Storing them was 5% of the production profile. |
| No timer slack for the runtime's monitor thread | That thread's share of the agent rose from 2.5-3.0% to 3.5% in a storm, and from 0.9% to 1.1-1.3% at 50 MB/s over gRPC. It stayed at 1.3-1.5% with the library. That does not pay for guessing a thread's ID. |

## Not tried

- At 50 MB/s from the library, MinLZ is 35% of the agent, and its faster level costs too much history ([ring-compression.md](ring-compression.md)).
- A service could write its triggers at the phase of the frames, which would save one more wake-up. It does not know the tick.
- grpc-go clears each pooled buffer, which is 1.5% of a gRPC agent. Only an experimental option replaces the pool.
