# The baseline

The tag `baseline` (`1ebb676a8fc1e17d74e3e90de5e67cb13e34eff2`) is the first commit at which these scenarios were run whole and
valid. One run each on a shared 32-core machine, with coordinator data on tmpfs. None had a violation or a broadcast.

| Scenario | Complete | Pin p99 | Agent cores | Coordinator cores |
|---|---|---|---|---|
| `smoke.yaml` | 100% | 7.8 ms | 0.3 | 1.8 |
| `steady.yaml` | 100% | 215 ms | 8.4 | 8.1 |
| `wide-fanout.yaml` | 100% | 72 ms | 10.1 | 9.7 |

Its storm goodput on a dedicated machine was 70,000 traces/s (428,000 host pins/s, 76 MB/s), which one of three runs at that rate
passed. [docs/performance.md](../docs/performance.md#against-the-first-version) has the alternating runs.
