# Flaky tests

## Problem

CI runs all tests once with the race detector, and one failure blocks a release. Each entry below failed with no change to its code.

## The race detector crashed in `test/gateway`

The process ended with a SIGSEGV or `ThreadSanitizer: CHECK failed`. In Go 1.26, `timer.unlockAndRun` runs every timer of a `synctest` bubble in one
race detector context, and a goroutine runs an expired timer itself, on any processor (https://go.dev/issue/78156). `testutil.RunWithFakeClock` runs
a bubble with `GOMAXPROCS=1`, and the linter forbids `synctest.Test`. The detector still finds races, because it follows happens-before order.

| Test, on 8 cores | Crashes with several processors | With one |
|---|---|---|
| Eight goroutines that each receive from `time.After(0)` 20,000 times | 10 of 10 | 0 of 10 |
| `test/gateway` | 3 of 8 | 0 of 25 |

A wrong guess was that a timer spins in `TestSessionsLeaveASlowGatewayWithinTwoSeconds`. It simulates 208 s of 30 links with their probes and keepalives.
It took 4.2 s with one processor, 10.5 s with 8, and 16 s with 32 on 8 shared cores.

## Smoke scenarios on 2 cores

In one run of the README's command on 2 cores of a busy machine, `TestSimulatorChecksAndSamplesDuringASoak` and `TestSimulatorMergesTheResultsOfThreeMachines` had triggers refused as overload. Every other test passed.
A guess was that `test/plugins`, which runs beside them, starves them. On 2 cores of a quiet machine they passed in three runs with that package beside them, and in three with a lock that delayed it, so the lock was not kept.

16 busy loops on those 2 cores did not reproduce it. Stopping every process at random did (SIGSTOP for a mean of 60 ms, then 15 ms of running).
Hosts then lag and send their triggers in bursts, and at 120 triggers/s the bucket of the `host_lag` pacer held about 3 traces. It now holds at least 32.

| Share of the time that processes run | Refused before | Refused after |
|---|---|---|
| 20% | 0 to 11 (`f4a6daf`: 8 to 18) | 0, and every trace complete |
| 12% | 45 to 107 | 0 |

At 12% the scenario still fails. Hosts overwrite spans, because they hold 1.6 s of history, and one run had 5 traces unfinished after its drain of 12 s.

## Other causes

| Test | Cause | Change |
|---|---|---|
| `test/gateway`, any exchange | An agent returns to its preferred gateway at a random heartbeat, which loses the messages in flight. The mock leader does not replay them. | That heartbeat follows from the host's name, so the test is deterministic. A first change, which repeated the exchange, could hide a duplicate ack and was reverted. |
| `TestLargeChunkedGzipBatchesSucceedAfterRetryableRefusals` | [Starvation in the receiver](agent-memory.md#no-hold-and-wait) | In the product |
| `PurgeRemovesEveryCopy` | A purge gave a replica the 1 s of a periodic poll, and then finished without it. | It waits 10 s. |
| Any test of `membership` | `init` asked each node once, with the 3 s of a call that is repeated. | It waits 15 s. |
| `TestBackupKeepsLostSpansAndRestoreRepairsThem` | [A leader change made a rebuild forget a loss](bug-interrupted-rebuild-forgets-loss.md) | In the product |
| `TestInterruptedRestoreIsIncompleteUntilItIsRepeated` | [A restore that took over a minute repeated its export](bug-delayed-restore-repeats-export.md) | In the product |
| `TestPurgeKeepsTheParityOfStoredTraces` | `waitForConnections` could count a restarted node under its previous address, and the next poll made it unwritable. | It updates the members first. The test requires the exact count of fragments again. |
| `testRepeatedTrigger`, `TestNothingVanishesPastACap` | A read at 40 s reports a later trigger that is still in its export wait (H12). | They skip a read only from 39.5 s on, and only if that is its one entry. |
| `TestAddRemoveAndReplaceNodes`, at a load average above 200 | A node whose mean log write takes 100 ms yields to a faster one, and an idle group never updated that mean, so the preferred node never led again. | In the product: the mean expires after 10 s without a write. |
| `testLaggingPlugin` | The mock plug-in sent one watermark, so it counted as killed if the trigger took 4 s. | It repeats the watermark, as a running plug-in does. |

These failed only with a load average above 200 on 32 cores, and are unchanged:

| Test | Cause |
|---|---|
| `TestSimulatorCompletesSmoke` | The cluster answered 503. Its refused triggers are [explained above](#smoke-scenarios-on-2-cores). |
| `TestCertificatesRotateUnderLoad` | [Every connection needs a new handshake at once](handshake-collapse.md). The outage is shorter now, but can still pass a trigger's 8 s. |

The S3 test server names its sockets in `/tmp` by port, so runs in different network namespaces of one machine can remove each other's sockets.

## Searching for more

| Method, on 8 to 12 oversubscribed cores | Found |
|---|---|
| Every package at least once with the race detector, most twice or more | `TestSimulatorChecksAndSamplesDuringASoak` had 25 of 400 triggers refused with under 2 cores to itself. That is correct under overload, so the smoke scenarios still need their 2 cores. |
| 30 packages that use real time, paused at random for up to 1.1 s | Nothing |
| 88 packages without the race detector, repeated for 10 s each | An integer overflow in a new change to `memlimit`. The detector's own memory had hidden it. |
| The store, `test/e2e`, `test/promises` and most other packages, with random pauses of up to 0.6 s before calls of `require`, on a shared machine | `TestAddRemoveAndReplaceNodes`, and no further race |
