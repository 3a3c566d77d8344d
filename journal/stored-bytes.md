# Stored bytes: compress again, one revision at a time

## Problem

An agent compresses only its own spans, and skips blocks under 1 KB. It cannot remove what the hosts of a trace
repeat: trace ID, resources, attribute keys. Each stored byte is sent twice and written three times.

## Codec and unit

The input is packs from `storm.yaml` (2,016 B per trace) and `full-size-traces.yaml` (32,894 B, from 105 KB of spans).
Times are the best of three, on a shared machine. Each cell gives bytes per trace, encoding time per trace, and
decoding time per lookup.

| Option | Storm | Full size |
|---|---|---|
| MinLZ super fast, per revision | 1,501 B, 2.5 us, 1.0 us | 27,714 B, 21 us, 9 us |
| **MinLZ fastest, per revision** | 1,337 B, 3.7 us, 1.2 us | 24,391 B, 41 us, 14 us |
| MinLZ fastest, per 16 KB | 1,243 B, 2.6 us, 8.8 us | as per revision |
| MinLZ fastest, per 256 KB | 1,203 B, 2.7 us, 112 us | 23,131 B, 63 us, 123 us |
| zstd fastest, per revision | 1,296 B, 29 us, 2.0 us | 20,152 B, 204 us, 50 us |
| Agents' blocks expanded first, MinLZ fastest, per revision | 1,304 B, 3.0 us, 1.1 us | 23,473 B, 83 us, 31 us |
| Agents' blocks expanded first, zstd fastest, per 256 KB | 1,117 B, 16 us, 212 us | 17,036 B, 301 us, 220 us |

The last two rows exclude the time to expand. Two guesses were wrong. Compressed blocks do compress again, by 26%,
because MinLZ stores literals unchanged; expanding them first gains only 4% more. And a unit larger than one trace
gains at most 10% with MinLZ, while a lookup of a small trace decodes 7 to 90 times longer.

What hosts repeat is mostly at the start of each block. Compressing only the first 640 bytes of each took 12.7 µs instead
of 28.4 µs for a full-size trace, and stored 25,419 B instead of 24,288 B. That is 2% of all CPU for 4.7% more disk and
network, so it was not built.

## Both designs in the store

The same revisions went through one shard with three replicas in one process, one write at a time, in three
alternating runs each. CPU is the sum over all replicas, per trace.

| Traffic, medium | Only at the agent | Again per revision |
|---|---|---|
| Storm, stored bytes | 2,070 B | 1,396 B |
| Storm, tmpfs | 16.7, 17.1, 17.6 us | 17.4, 17.7, 18.7 us |
| Storm, disk | 19.6, 16.8, 18.0 us | 20.0, 19.8, 20.8 us |
| Full size, stored bytes | 33,077 B | 24,578 B |
| Full size, tmpfs | 206, 207, 205 us | 203, 208, 210 us |
| Full size, disk | 196, 194, 195 us | 212, 219, 208 us |

The kernel's saving pays for most of the compression. The store's CPU rises by 0 to 5% on tmpfs and by about 10% on
disk, and disk and network bytes fall by 26 to 33%. Compression precedes the parallel writes, so one write at a time
is about 30% slower (storm on tmpfs: 104,000 to 115,000 traces/s per shard, against 154,000 to 163,000). The leader
keeps four writes in flight. These runs were too short to saturate the disk.

## Decision

Compression per revision is the default, because production stores terabytes a day and the cost in CPU is small.
`--no-store-compression` keeps the other design, for spans that do not compress.

The effect on storm goodput is not established. Alternating runs of `storm.yaml` on disk were invalid with both
settings, because other work overloaded the machine and the generator fell behind.
