# Local cluster and fault injection

`retrace up`, the simulator and the end-to-end tests need hundreds of real processes on one machine, several clusters at once,
and every fault without root. Timings are single runs on a shared 32-core machine. Options without a number were rejected by
reasoning and not built.

## Launcher

| Problem | Rejected | Chosen |
|---|---|---|
| A restarted node needs its old port | Port 0: an outgoing connection can take an ephemeral port while the node is down | Blocks of 32 ports below 32768. A listener on the first port is the block's lock, so it ends with the process and needs no file. |
| Buffers on tmpfs leak RAM if the launcher is killed | Cleanup in a signal handler alone | Each runtime directory is held with `flock`. A start deletes the directories that nobody holds. |
| Nodes outlive a killed launcher | A pipe that nodes watch: the `command` in `cluster.json` would not work alone | The parent-death signal. It follows the creating thread, so each child keeps one locked thread. |
| Peak RSS across restarts | `ru_maxrss`, which includes the launcher's memory from before the exec | `VmHWM`, read before each signal |

320 agents of 8 MB and 3 coordinators were ready after 1.7 s, and stopped in 0.3 s.

## Partition

Packet filters and network namespaces need root. A switch inside the product would put test code on the data path. Closing
connections is too easy on the product, because it learns of the fault at once. So a relay stands before each cluster listener
and stops forwarding, closes included. Discarding bytes from a TCP stream would be corruption and not loss, so it holds them, as
retransmission would. It differs from packet loss in two ways: a connect succeeds, and TCP keepalives are answered. Both leave
only the product's own timeouts to detect the fault. The relay copies every byte once more in the launcher's process, so only
scenarios with a partition use it.

## Old disk

A copy of a running process is not crash-consistent, and copying gigabytes during a SIGSTOP would be a pause fault of its own.
Hard links to everything fail because open packs and Raft logs are appended to. So the process is stopped, complete packs and
index files are linked, and only the rest is copied. SIGSTOP is asynchronous, so the copy waits until every thread has stopped.
Roles are unknown at the time of the copy, so each coordinator is copied, one after another.

## Random schedules

A process with an active fault is never a target. Independent start times would therefore often exempt one coordinator from the
restart of all, so coordinator faults are drawn again until they miss it. No spacing in time guarantees that one lost disk is
repaired before the next is lost, so a schedule loses exactly one coordinator disk.
