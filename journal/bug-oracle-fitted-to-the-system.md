# V1, V2: the oracle of `TestSimulation` excused what the system did

Models that reviewed the tests, and wrote none of the code, found it.

- **Symptom:** Any healthy host could be `unreachable` after a late record, one election lifted the 40 s for the whole run, an expired host needed no entry even after its return,
  and the failing seeds were in no test.
- **Fix:** An `unreachable` entry always needs a fault. The 40 s are extended only to 14 s after the end of a fault of the leader, as the schedule injected it. A host that
  returns in the late window must be listed if its span is absent. `TestHostWithNoFaultIsNotListed` runs the seeds.
- **Allowances, all from the workload:** From 38 s on, within 8 s of a record, a host of the request may be `still_running`, and that revision need not list a span that
  ended after the trigger and within its host's export wait. Neither holds for the last revision. A `complete` trace may become `incomplete` by listing a host that lost data and was outside the fleet.
- **Remains:** A budget under 1 MiB still lifts the 40 s, as documented, and a trace with no dated record need not list a loss that precedes the late window (W24).

The schedule of seed 840017 is the flag `-paused-restarts` of test/promises. It depends on timing, so the seed does not repeat a run:

```sh
go test ./test/promises -run TestPromisesHold -paused-restarts -seed 840017 -span-clock-offset 400ms -otlp-share 0 -rate 120 -duration 25s -max-fault-time 300ms -fault-gap 1500ms
```

One run had no `silently_partial` trace. It still fails with `wrongly_incomplete`, for 134 of 4,200 requests (149 at 7e7535c). The one example that was read lists earlier faults, as in A17.
