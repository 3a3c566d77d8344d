# A buffer that survives SIGKILL

**Problem.** Spans, summaries, pins and watches must survive a crash at any instruction, without a system call or a redo
log on the ingest path. A buffer that cannot be trusted must never pass for an intact one.

## Choices

The alternatives in this table were rejected on paper, not built.

| Part | Rejected | Chosen |
|---|---|---|
| Summary | One mutable entry per trace: a span changes several fields, so it needs a redo log. | Every record repeats the trace's counts. One store of the log's head publishes both. |
| Index | Open addressing: it has a fixed capacity and needs a deletion per evicted trace. | Chains through the log that end at its tail, with a 16-bit filter per bucket. Rebuilt after a restart. |
| Pin arena | A circular log: a few slow pins make it spill or copy constantly. | Immutable strings of 64-byte units and one root word per pin. The bitmap is rebuilt from the roots. |
| Watched spans | Append each to its pin at once: two writes that must be atomic, and a block per span. | The pin has a cursor into the ring and catches up before a report. Recovery is the same operation. |

Recovery of a full 1 GB buffer, with every checksum verified, took 0.73 s and 0.81 s (shared machine).

## Detecting a restored copy

A copy is internally consistent, so no checksum shows it. A mark in the data directory fails when both directories are
restored, and a container has no third place for one. The header therefore records the file's inode and the time of its
last use. A restore either makes a new inode or moves the file's change time past that time. A copy that is written
over the file within 250 ms of being taken is not detected.

## Failures found

- The first SIGKILL test failed at once: the file lock of the killed process was still held after `wait` returned. A
  supervisor's restart would have failed in the same way. Opening now retries for 3 s.
- Pin IDs started at 1 in each incarnation. The traversal simulation found that a delayed release for a lost buffer then
  deleted a new pin of the same trace. They now start at a random value.
- A late span pinned the whole trace again, so a trace that stays alive for minutes would have been stored once per
  revision until it reached the size cap. Such a pin now omits the spans that the last release covered.
- One call copied a trace of up to 256 MiB under the agent's lock. It now copies 8 MiB and continues later.
