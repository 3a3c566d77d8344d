# The agent's two fingerprint sets

**Problem.** Every host checks every trigger of the fleet against the traces that it holds or has overwritten, and remembers
the trigger for traces that arrive later. In production that is 60,000 keys/s per host. With 128 agents on one machine at
150,000 triggers/s it is 19 million keys/s, so each 50 ns per key costs a core. No structure stays in the CPU cache there:
each agent runs for a moment every 20 ms. The roofline is one cache line per table and key.

## Overwritten traces

A host states one time from which the set is complete, and a match says when the trace was last active. The rejected rows are
calculations.

| Option | Verdict |
|---|---|
| One sorted run per period | About 4 bytes per trace, but a lookup probes every run. |
| A queue in each bucket | One cache line. But the fullest of 400,000 buckets sets the covered time, about a fifth of the mean. |
| Cuckoo hashing | Two cache lines for every absent key. |
| **Buckets whose entries expire by epoch, and overflow into the next** | Built. 5.3 bytes per trace, and the covered time is exact. |

Epochs count insertions, not seconds, so the load is constant and the share of false matches within a request's period does not depend on
the host's rate. The first version had 48-bit keys and 6.7 bytes per trace, and kept stored traces with a flag. With the feed's
40-bit keys, and without stored traces, a hot host in a storm inserts only what nobody triggered.

The set replaced the rule that gave summaries with OTLP spans a quarter of the pool.

## Triggers

A table of 16-bit tags would match 0.06% of other traces at 26 bits per key, but it must forget keys when it is full. A 64 MB host at
300,000 triggers/s would then cover less than the export wait. A Bloom filter only matches more often, so it was built.
Its false matches, 1 to 10% in a storm, are too many to pin. They go to the leader as bare IDs, wait in the buffer file so that a
crash loses none, and are pinned only if no answer comes within a second.

## Cost per key

`go test ./internal/agent/buffer -bench Feed`, on a shared machine under heavy load, one run each. A key touches four
tables: the two sets and the ring's two indexes.

| Version | 1 GB | 16 buffers of 64 MB |
|---|---|---|
| One prefetch call per key and table, then the ordinary lookups | 89 to 95 ns | 91 to 104 ns |
| A branch-free pass over 64 keys that leaves overlapping the misses to the processor | 150 ns | 125 ns |
| The same after one prefetch loop per table, in assembly | 60 ns | 44 ns |

The second row was a wrong guess: independent loads in a short loop did not overlap on this machine.

One more filter in the cache line of the trigger set could stand for the other three tables. It would save an estimated
quarter of a core of 32, and cost another byte or two per trace. It was not built. A filter on the heap was
built later: see [agent-cpu.md](agent-cpu.md#the-feeds-lookups).

## Migration

The file stores no offsets, and its size is the budget. The new parts therefore take the end of the page pool, and everything else
stays where version 1 had it. Each page there is copied and its table entry replaced, so a crash at any point leaves a valid file
of version 1. A second file was rejected, because it would exceed the budget until the ring had wrapped.

## False matches on a large fleet

A full set of a 1 GB buffer matched 4.9 keys in a million. That is the limit of the key, not of the table: 5 million entries among 2⁴⁰ keys. Over 4,000 hosts,
about 2% of whole traces would have listed a host that never had them.

| Option | Bytes per trace | Verdict |
|---|---|---|
| Longer keys in the feed | 6.7 | Rejected. Two more bytes for every host and trigger. |
| 16 more bits in the set, which the leader compares | 8.0 | Enough against false matches, but a [merged feed](merged-feed.md) also needs the shard. |
| **The other 24 bits of the hash, in a row beside each bucket** | 9.1 | Built. A lookup reads the row only after a match. |

By calculation one whole trace in 900 million now lists a host for a false match. A 1 GB buffer keeps its 5 million entries and gives up 2% of its history.
A buffer of 64 MB keeps its history and holds 700,000 entries in place of 1,200,000. An upgraded buffer starts with an empty set, and says so in its coverage.

## The exact key cache

It was 32,768 lines of eight keys. That is 4.4 s at 60,000 triggers/s on average, but a key's own line fills at random: after 5 s, when its stock spans arrive, under a third of the
keys remained by calculation. It is now 4,096 queues of up to 256 keys, whose times vary little. From 64 MB on, a key stays for 6 s at 120,000/s. Only an arrival is looked up, by a scan of 1 KiB.

A buffer above 128 MB no longer has the unused filter. `BenchmarkFeed`, two alternating runs with both changes: 102 and 111 ns per key fell to 86 and 96 for 1 GB, and 59 and 70 to 57 for 64 MB.
