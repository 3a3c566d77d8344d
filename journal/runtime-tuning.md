# Go runtime and memory settings

Single runs on a shared 32-core machine, so differences under about 5% are within noise.

| Option | Result | Decision |
|---|---|---|
| `GOMAXPROCS` 5 and `GOGC=300` for coordinators, instead of 32 and 100 | 8.4 to 5.6 cores at equal goodput; context switches from 17,000 to 5,400/s each | A fixed count would cap a large machine, so the count follows CPU use at 60% utilization. `GOGC` is 200. |
| Huge pages for the agent's buffer (`MADV_COLLAPSE`), allocated at startup | Agents from 9.5 to 9.2 cores at 100,000/s. A new agent no longer takes 1,200 page faults per second. | Kept. It also removes the SIGBUS of a sparse file on a full tmpfs. |
| Huge pages for the coordinator's heap (same run) | 9.9 to 9.7 cores, and pin p99 from 128 to 219 ms | Dropped. TLB misses were the wrong guess; the engine waited for cache misses. |
| Profile-guided optimization | Agents 7.5 to 7.0 cores, coordinators 7.4 to 7.2 | Dropped. It adds three CPU-minutes to every cold build, and the profile goes stale. |

## What binds at 150,000/s

`production.yaml` at `a1f6b9d` held 150,000/s for 5 to 10 s and then refused for the backlog of traces, with a sixth of the machine idle. In execution traces each event loop ran
or was runnable for 94% of the time, and the machine's run queue had about 100 threads, because all agents wake at one phase of the tick. A mark phase took 0.3 to 0.8 s, every 2.3 s.

| Option, one run each | Goodput | Decision |
|---|---|---|
| None | 116,000; 121,000; 138,000 | |
| `GOMAXPROCS` for 25% utilization: about 22 in place of 9 | 116,000 | Dropped |
| 24 shards in place of 12 | 117,000 | Dropped |
| The event loop reads the shard time without the state's lock, where it had waited 633 ms. A new pending table is written before it is probed, which had been 1.7% of a coordinator. | Not timed alone | Kept |
