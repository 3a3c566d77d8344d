# Full-size traces: the cost per byte

**Problem.** The target is 12,000 traces of 100 KB per second on 11 cores, at 0.8 CPU-s per 1,000. That is 40 µs per
5 KB visit for everything. The first run took 1.31 CPU-s and saturated at 7,800/s.

**Roofline** per trace, from the unit costs in [docs/performance.md](../docs/performance.md#rooflines): 0.33 ms.

Runs of 10 s at 8,000 to 9,000/s on a shared machine, one each:

| Change | Agent cores | Coordinator cores | CPU-s per 1,000 |
|---|---|---|---|
| None (saturated) | 7.0 | 3.2 | 1.31 |
| The ring drops, instead of compressing, spans that a revision already holds | 5.1 | 4.2 | 1.16 |
| The same without recompression in the store (not kept: it stores 35% more) | 5.1 | 4.1 | 1.16 |
| Prefetching in the engine, at 9,000/s | 4.9 | 4.2 | 1.02 |

**What binds** is CPU. A coordinator's profile is socket calls 22%, traversal 22%, recompression 14% and writes to tmpfs
13%. An agent's is ingest 36%, compression of the pin 17% and system calls 9%.

Saturation is abrupt. A 64 MB buffer keeps about 0.4 s of this traffic uncompressed. Once pins arrive later than that, each
decodes a 32 KB block and its spans have been compressed for nothing, so agents need 7.6 cores instead of 5 and goodput
settles near 8,500/s.

Compressing only at the coordinator was not built. It would save about 4% on paper and triple the network bytes.
