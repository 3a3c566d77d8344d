# Segments are appended to packs

## Problem

At 50 traces/s each segment holds one trace, because a write must return in a few milliseconds. With a file and a
catalog entry per segment, that is 4.3 million of each per day.

## Options

| Option | Result |
|---|---|
| A file per segment, merged later | Not built. It rewrites the data, moves every index entry, and needs a second commit protocol. Each write also creates a file and fsyncs the directory. |
| Each replica appends to a private log | Not built. The catalog still lists every segment, and offsets differ between replicas, so an index cannot be copied. |
| The leader assigns each segment an offset in a pack that is equal on all replicas | Chosen. |

With packs, a commit only increases a length. Two packs of 100 segments give a snapshot of under 100 bytes. A missed
segment is a hole, repair is a range read, and a corrupt page can be read from any peer at the same offset. A new
replica copies the index tables first and serves reads before it has the data. The cost is that sequences must have no
gaps. An object store cannot append, so there the leader merges a sealed pack, which changes no offset and needs no
Raft command.

Deletion uses one predicate: a pack is garbage if it is not in the catalog and its ID is not above the latest committed
one. That stays true in every later state, so a catalog that is behind during log replay deletes nothing needed.

Each write opens its own descriptor. Linux reports a writeback error once per descriptor, so with a shared one a
concurrent fsync could consume the error and let the affected write succeed.

## Measured

Three replicas in one process, tmpfs, shared machine, before page compression.

| Case | Result |
|---|---|
| One trace of 2 KB per segment | 0.25 ms per write |
| 660 traces of 2 KB per segment | 5.3 and 8.3 us of CPU per trace and replica (two runs) |
| Repair of 1.1 GB, one shard | 395 MB/s |

The goal was 1.5 us per trace and replica, and it is missed. In the profile of the slower run, `pwrite` is 49%, the
sockets 12%, the index 12% and checksums 5%. `dd` writes to tmpfs at 1.5 GB/s on this virtual machine, which is 1.3 us
for 2 KB by itself. So the guess that copies in user space would dominate was wrong: the cost is the kernel's per
stored byte, which led to [stored-bytes.md](stored-bytes.md).

## Failures

- Retention first stopped exactly at the export position. A test with an outage longer than the retention delivered 18
  of 22 traces: the first revision of a trace was before the position and expired, and its finishing revision was
  after it. While the export is behind, the last hour before its position is now kept too.
- "Holds every segment" was first exact. Readiness polls it under load, when the third copy of the newest segment may
  be in flight, so it now disregards about the last second. It compares the leader's write times, so that a replica
  that has just received an old catalog does not count it as new.
- The index is built in log order, so one segment lost on all replicas would block every read of the shard. The leader
  now records such a loss in the catalog, but only after every replica has answered.
- Fuzzing found that the catalog accepted an append to the zero pack ID.

## Page cache

On the fleet's virtual machines a page that was never used cost 5 core-seconds per GB. Writes of 4 MB with fsync reached
200 MB/s through new page cache, and 1.1 GB/s when the cache was dropped behind them. A replica therefore drops the cache
of a pack once it is sealed and complete. `O_DIRECT` was not tried: segments are not aligned, and the indexer reads each
footer right after the write.
