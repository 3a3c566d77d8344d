# A21: admission refuses below capacity when a commit takes over 0.25 s

**Found by** the queue model of [admission.md](admission.md). **Not fixed.**

**How it showed.** In a ramp from zero, the model admitted 72%, 48% and 10% at commit latencies of 0.32, 0.4 and 0.6 s. With each `fsync` of real coordinators delayed by 0.3 s (`strace -e inject=fsync:delay_exit=300000`),
12 hosts had 39 to 43% of a storm of 10,000/s accepted.

**Cause.** By reading: `measureQueueDelay` subtracts at most `maxLatency`, 0.25 s, from the time in the backlog. The rest counts as queueing, and the pacer lowers the rate, which cannot shorten it.

In the model, raising `maxLatency` to 1 s lifted the share admitted in the 30 s after a ramp from 73% to 97% at 0.4 s, and from 13% to 87% at 0.6 s. That confirms the cause
of the lasting refusals. Most of those during the ramp remained, and four tests of overload and fairness failed.

**Failed attempts.** A bound of 1 s hid 0.83 s of real queueing. Two later ones measured the shortest recent commit, and from 0.2 s on did not count the triggers that wait for it as queueing.
Both ended the lasting refusals, and both made an overloaded host drop records. The last column is `slow-hot-host.yaml` at 6,000/s with the same slow `fsync`.

| Variant | Accepted of the storm below capacity | Runs in which the slow host dropped records |
|---|---|---|
| Unchanged | 39 to 43% | 0 of 3 |
| With a pacer gain that falls with the latency | 99.3 to 100% | 2 of 3, up to 96,960 |
| Only up to the cleared rate, and not within 30 s of a host's lag | 92% | 5 of 6, up to 389,790 |

**Why it remains.** A host sees a trigger only after its commit, so a slow log lets a ramp pass the hosts' capacity for that much longer before any lag shows. In the model at 0.6 s, each of 24 settings of the
gain and of a limit on the rise either let a host lag by over 1 s, or refused a tenth or more of a storm below capacity for 30 s. The refusals are explicit and lose nothing accepted, so they are the lesser fault.
Pacing the feed after the commit would remove that delay, and was not tried.

**Open.** The case uses the queue model. test/knownissues has an expected failure.
