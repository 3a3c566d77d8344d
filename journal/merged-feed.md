# One list of keys for each gateway

## Problem

At 60,000 triggers/s on 4,000 hosts the feed's keys were 1.2 GB/s, 36% of all that coordinators sent. A gateway also forwarded each shard's section with
about 39 bytes of envelope and header, and after each batch an agent completed an ack for every shard. At 2,000 triggers/s on 84 shards those
headers were larger than the keys.

**Roofline.** A set of n keys of 40 bits has 41.44 − log2(n) bits of entropy for each: 30.2 for the 2,400 keys of 40 ms, and 35.1 for 80 keys.
Shorter keys would go below that, but each bit doubles the false pins. A frame and its answer take 36 to 44 µs in the kernel, on both ends together.

## Options

| Option | Bits per key in a storm | Verdict |
|---|---|---|
| A sorted list for each shard | 36.6 | Calculated. The shard's 6.4 bits are what a merged list saves. |
| Elias–Fano code of the merged list | 30.7 | Calculated. It allows random access, which no reader needs. |
| **Rice code of the merged list** | 30.3 | Built |

Without a key's shard, an agent must derive it from the match. It has the ID of a trace that it holds. For an overwritten trace it had only the key,
so that set now stores the whole hash ([fingerprint-sets.md](fingerprint-sets.md#false-matches-on-a-large-fleet)). Letting the gateway find the shard would have saved
one byte per entry, and made it write acks in an agent's name.

The shard was also a filter. A held trace now matches the keys of every shard, if its own shard has keys in that batch. With 600,000 traces on each of
4,000 hosts, one trigger in 460 pins an unrelated trace, which its leader discards.

Both ends keep a table of the shards, and a batch lists only the entries that change, in about 4 bytes each. Three things had depended on a section from every shard:

| Need | Now |
|---|---|
| A draining agent must know that every shard is alive | The gateway lists a shard when it falls silent and when it returns. |
| An agent corrects the drift of its clock against the shard's | The gateway repeats the times of four idle shards per second, at any shard count. |
| A host in the backoff of its exporters sent each shard an ack in each batch | The delay is in its one BatchAck, and reaches the leaders in the list of stragglers. |

## Results

`go test ./internal/network/wire ./internal/agent/buffer -bench Batch`, with 84 shards, on a shared machine.

| | Sections | Merged |
|---|---|---|
| Bytes of a batch with 2,400 keys | 15,256 | 9,420 |
| With 80 keys and a section from every shard | 3,592 | 572 |
| With no key | About 3,200 | 7 to 9 |
| The buffer's work on a batch of 48 keys | 12.4 to 13.6 µs | 3.6 to 3.8 µs |

Sorting and encoding takes the gateway under 80 ns per key, and decoding takes an agent 7 ns.

## The interval

`steady.yaml` for 14 s, three alternating runs of each pair on a 32-core EPYC. The worst run of each first row was disturbed by other tenants.

| | Pin p99, ms | Coordinator cores | Agent cores |
|---|---|---|---|
| Merged feed, a tick of 20 ms, an ack for each batch | 63; 67; 70 | 2.97; 3.22; 4.24 | 5.6; 5.9; 6.2 |
| **An ack every 40 ms; triggers wait for an answer only in a storm** | 56; 57; 61 | 2.88; 2.96; 3.14 | 5.5; 5.5; 5.8 |
| `f4a6daf`, on another machine | 66; 67; 78 | 2.50; 2.61; 3.67 | 5.5; 5.6; 5.9 |
| There, the second row with a tick of 10 ms | 37; 51; 54 | 3.69; 3.77; 3.92 | 6.7; 6.9; 7.4 |

The two changes of the second row were not timed apart. They delay an answer by about 15 ms. The shorter tick was not kept: it costs 40% more and still misses 30 ms.

**What stands in the way of 30 ms on one core.** A trigger waits up to one tick, and then takes 6/8 of a tick to reach the agents, so a tick of 20 ms
cannot go below 35 ms plus the sender's 5 ms. On the busiest coordinator, the simulator's own reads took 35% of the profile without their garbage collection, and all agent connections
18%: 28 µs for each write, most of it in the kernel. Phases that follow the commits, in place of fixed eighths, would save an estimated 9 ms.

## Reports

In `fleet-production.yaml` on 80 hosts, a report has 597 bytes: 447 of spans, 42 of breadcrumbs, 27 of terms and 81 of other fields. Its message and envelope add 15.
Sharing the times and IDs of a host's reports would save about 35 bytes, or 6%, and was not built. At full size a host sends each leader about one report per batch,
so the shared part would have to be state of the session. The leader could then no longer queue a report undecoded, or the hub would have to expand each one, which
costs about what 35 bytes do. The hub's own code is 3 to 4% of a coordinator's profile. The rest of its 12 to 16% is TLS and the kernel, and follows the bytes of spans.

## Control messages

They are protobuf. Encoding and decoding a BatchAck takes 735 ns, against 48 ns for a hand-coded Release, so the messages that each trace causes stay hand-coded.

## Idle shards

Three idle coordinators take 0.079 cores with 12 shards and 0.285 with 84, or 0.001 for each replica. Raft's heartbeats and supervisors are about a fifth of that, so
they were left as they are: stopping the heartbeats of an idle group would also delay its elections.
