# The age of a trigger across elections

## Problem

Traversal state is not replicated, so each new leader started every wait again. Soak runs had 1 or 2 traces in a few million
that were still `collecting` after 60 s ([soak.md](soak.md)), and nothing bounded that time while faults continued.

## Options

| Source of the age | Result |
|---|---|
| The trigger's wall-clock time | Rejected on paper. A leader whose clock is an hour ahead would time out every pending trace at once, and an outage of all coordinators would count against the hosts. |
| When each replica applied the entry (`f8328e4`) | Built and removed. A restart or a snapshot loses those times: 1 of 1.1 million requests was still unfinished. |
| A replicated monotonic clock, *shard time* (chosen) | Each command carries it, and each pending trace and manifest stores the time of its trigger. It costs a varint per command and per pending trace, and one empty command per second while a quiet shard has active traces. |

Shard time stands still while all replicas are down. That suits timeouts but not proofs, because the hosts' buffers keep wrapping.
A proof therefore starts at the earlier of the two estimates, from shard time and from the wall clock.

## Waits that still restarted

I first assumed that only an election restarted a wait, and only the 35 s. The independent check found the last two rows.

| Wait | Symptom | Change |
|---|---|---|
| The 35 s, after a late span of an incomplete trace | Each reopening waited again for the same lost call. | The manifest stores the trigger's shard time. |
| The 6 s settle window | With elections under 6 s apart no inferred trace finished, and a shard with 4,096 of them stored nothing. That explains 135 of 167 missing visits in OTLP seed 503. | It counts from shard time, and an overdue resumed trace stores its spans. |
| The 20 s silence of a dead host | With an election every 15 s, a script finished at 140 s. | After the 35 s, 4 s of silence suffice. The script finishes at 35.8 s. |

Replicating each host's silence would remove the remaining 4 s, but a new leader cannot tell a dead host from one that is
still reconnecting. A new leader also resumes last broadcasts only for traces whose first trigger is under 44 s old, because the
index orders traces by that time.

## Periods that started too late

Each of these errors needs a span with a wrong clock. The first came with the more exact dates of [fault-testing.md](fault-testing.md), and `b95b940` has the second too.

| Found by | Error | Rule now |
|---|---|---|
| A review | A compacted span whose clock is ahead ignored a wait below the 0.9 s from which stalls are recorded. | It counts as having waited that long, up to its duration. |
| The external check, seed 840006; a directed schedule then gave a partial `complete` trace in 2 of 2 runs | So did any counted span with a wrong clock. | It counts as having waited for 0.9 s. |
| `TestAcceptedSpanSurvivesTheLossOfItsHostDuringAnOutage`, short of CPU: a whole trace was `complete` although a host had lost its buffer after the trigger | A root that arrived after the export wait moved the start past the trigger. | A period starts no later than its trigger. With the root 2 s late, 9 of 50 runs had not passed after 75 s before, and 0 of 50 after. |

The same schedule, with agents paused for 0.5 s, then failed with a lead of 0.8 s (seed 840013), as `b95b940` does: a span could end 1 s after its arrival and pass as correct.
That tolerance is now 0.1 s. A lead below the span's wait cannot be detected. Assuming a wait for every span would list faults that precede requests with correct clocks.
