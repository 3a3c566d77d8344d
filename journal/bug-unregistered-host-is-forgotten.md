# W55: a new leader forgets a host that the registry lacks

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A host joined while the metadata group had no quorum, and died. After a restart of the shard's replicas, a trace was `complete` without its span.
- **Cause:** Only the coordinators' memory had the host. The shard's record listed it only after 10 s of silence.
- **Fix:** The record also lists each host that the registry lacks. A leader that does not know such a host counts it as unreachable for a minute, or until it connects with the same buffer.
- **Test:** `TestNewLeaderKnowsAHostThatTheRegistryLacks`.
- **Cost:** A join can add a record to each shard, at most one a second. The record has the new fields `awaited` and `unregistered`.
- **Failed attempt:** Dating the departure at the election was too early, because the shard time then still lacks the time since the last commit.

## Second fix: the record's interval

The record waited for up to a second after the previous one. After a join it now waits only 2 ms for each host that the previous one listed, up to that second.
`TestJoinOfAnUnregisteredHostDoesNotWaitForTheRecordInterval` fails without that. The cost is one small record per join and shard, which was not measured.

- **Remains:** A host that dies with its shard's leader before that commit has never belonged to the fleet, like one that has not connected yet.

That is the limit of [W26](bug-expired-host-still-serves.md), and no fix was attempted. A script on the real programs that killed the host and the leader right after the join
showed the bug before this fix and not after it, so it has no expected failure of its own.
