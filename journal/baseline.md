# The baseline

The tag `baseline` (`1ebb676a8fc1e17d74e3e90de5e67cb13e34eff2`) is the first commit at which these scenarios were run whole and
valid. One run each on a shared 32-core machine, with coordinator data on tmpfs. None had a violation or a broadcast.

| Scenario | Complete | Pin p99 | Agent cores | Coordinator cores |
|---|---|---|---|---|
| `smoke.yaml` | 100% | 7.8 ms | 0.3 | 1.8 |
| `steady.yaml` | 100% | 215 ms | 8.4 | 8.1 |
| `wide-fanout.yaml` | 100% | 72 ms | 10.1 | 9.7 |

Its storm goodput on a dedicated machine was 70,000 traces/s (428,000 host pins/s, 76 MB/s), which one of three runs at that rate
passed. With memory touched beforehand it later passed 80,000/s ([docs/performance.md](../docs/performance.md#storm)).

The sections below are superseded. "Current" in them is the code up to `87fff56`, and memory was not touched beforehand. With
that step, `87fff56` passed one 17 s peak at 180,000/s, so much of the later rise from 150,000/s is method, not code.

## Against the first version

The tag `baseline` (`1ebb676`) and the current code (`e5f54f2` in the first three pairs, then `c634d94`) ran `storm.yaml`
alternately, with `--node-niceness 0`. Each moved its rate up after a pass and down after a failure. "Stolen" is the CPU
time that other tenants of the host took from the run, of about 4,200 core-seconds.

| Seed | `baseline`: offered | Goodput | Stolen, s | Current: offered | Goodput | Stolen, s |
|---|---|---|---|---|---|---|
| 51 | 70,000 | 34,130, invalid | 1,300 | 150,000 | 135,741 | 166 |
| 52 | 60,000 | **Passed** | 123 | 135,000 | **Passed** | 33 |
| 53 | 70,000 | **Passed** | 17 | 150,000 | **Passed** | 15 |
| 54 | 90,000 | 50,713 | 87 | 180,000 | 95,584, invalid | 816 |
| 55 | 80,000 | 61,951 | 170 | 165,000 | 138,036 | 256 |
| 56 | 70,000 | 48,290 | 351 | 150,000 | **Passed** | 52 |

The highest passing rates are 70,000 and 150,000/s, a ratio of 2.1. At 150,000/s the agents used 10.0 to 10.5 cores, the
coordinators 8.7 to 9.6 and the generator about 4. CPU binds: near saturation, the hot agents wait for a core.

Three more alternating pairs, at `13c6e04`, ran shortened scenarios (20 s; 15 s for the last row):

| Measure | `baseline` | Current |
|---|---|---|
| `steady.yaml`, pin p99 of the slowest name, ms | 24.8, 16.0, 13.6 | 10.1, 9.5, 9.5 |
| `steady.yaml`, readable p99 of `slow`, ms | 147 to 150 | 176 |
| `wide-fanout.yaml`, pin p99 of the slowest name, ms | 32.1, 32.1, 25.3 | 23.8, 21.5, 20.7 |
| `full-size-traces.yaml`, goodput at 10,435/s offered | 6,885, 6,363, 7,020 | 8,831, 10,207, 10,435 |

## Full-size traces and Hindsight

| Same machine, 11 cores, 10 s runs | Complete traces/s | CPU-s per 1,000 | Readable at 50/s, p50 / p99 | Copies |
|---|---|---|---|---|
| Hindsight `c534f2c`, two runs each | 3,000; one of two runs passed at 4,000 | 2.54, 2.56 | 140 / 244 ms, 171 / 202 ms | One, unsynced |
| Retrace | 9,000; 8,514 with 11,000 offered | 1.02 | 10.9 / 18.4 ms (30 s) | Three, fsynced |

Other work on the machine differed between the two, so read no exact ratio from this.

Retrace's 60 s runs did not pass: at 9,000/s it refused 7.6%, and at 9,500/s 26%. In the first, a separate probe showed
that the virtual machine supplied new memory at 30 to 130 MB/s instead of 1.5 GB/s when the refusals occurred, which
stalls writes to tmpfs. The second had no probe. The [journal](full-size-traces.md) has the profile.

## Faults at the peak

In `storm-faults.yaml`, 100% of the unaffected `slow` and `dependency_error` requests were complete. An earlier run, with lower
batching thresholds, refused 14% of the storm in two periods without a fault, and lost no accepted trace that a fault had
not touched. Its cause was not established.

## Overload

The three coordinators shared one core (`--node-cpus 1-23 --coordinator-cpus 0`), so that one machine could offer ten times
their capacity. `storm.yaml` ran with a 20 s peak and a rare name at 500/s.

| Offered/s | Goodput/s | Rare name complete | Pin p99 | Coordinator RSS |
|---|---|---|---|---|
| 8,466 | 8,466 | 100% | 596 ms | 262 MB |
| 14,468 | 12,698 | 100% | 633 ms | 371 MB |
| 30,450 | 12,020 | 100% | 686 ms | 423 MB |
| 130,554 | 11,436 | 100% | 925 ms | 478 MB |

Every accepted trace was complete, and refusals ended within a second of the storm.

## Stock SDKs

At 45,000/s every accepted trace was complete, pin p99 was 1.2 s, and agents and coordinators used 14.7 cores. Matching
broadcasts is about half of an ordinary agent's CPU.

All five runs at 60,000/s were invalid: the generator fell 2 to 5 s behind. Each of the three with a probe showed the
memory stall described above. The last, on the current code, gave 44,704/s. Three earlier ones exposed two bugs, which are
fixed ([journal](unseen-loss.md)).
