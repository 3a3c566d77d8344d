# A21: admission refuses below capacity when a commit takes over 0.25 s

**Found by** the queue model of [admission.md](admission.md). **Not fixed.**

**How it showed.** In a ramp from zero, the model admitted 72%, 48% and 10% at commit latencies of 0.32, 0.4 and 0.6 s. No real slow disk was measured.

**Cause.** By reading: `measureQueueDelay` subtracts at most `maxLatency`, 0.25 s, from the time in the backlog. The rest counts as queueing, and the pacer lowers the rate, which cannot shorten it.

In the model, raising `maxLatency` to 1 s lifted the share admitted in the 30 s after a ramp from 73% to 97% at 0.4 s, and from 13% to 87% at 0.6 s. That confirms the cause
of the lasting refusals. Most of those during the ramp remained, and four tests of overload and fairness failed.

**Why it remains.** The refusals are explicit, nothing accepted is lost, and docs/architecture.md states the 0.25 s, so no promise is broken. An earlier
attempt with a bound of 1 s hid 0.83 s of real queueing, in which busy hosts overwrite accepted traces. A fix needs a measurement of the commit latency that excludes queueing.

**Open.** The case uses the queue model. test/knownissues has an expected failure.
