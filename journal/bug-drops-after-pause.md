# D28: a paused hot host keeps dropping spans

**Found by** the project's own fault runs. **Partly fixed.**

**How it showed.** In `incident.yaml` at 60,000/s, a hot plug-in host is paused for 8 s, which fills its exporter's queue. The exporter still dropped batches after the agent
had resumed, so about 105 traces that no fault affected lacked spans at `f6c4e16`, and about 925 in most runs after the correctness fixes. The traces list the host.

**Cause.** The exporter drops a batch every 110 ms until an export succeeds. The first one took 170 to 210 ms, which is one batch of 4,796 spans more than at `f6c4e16`.
In one pair of scaled-down runs it took 130 ms there and 440 ms after the fixes. No single commit was identified. A log of the holders of the buffer's lock showed two causes, whose code is also in `f6c4e16`:

- The processor scaler took the pause for idle time, and set `GOMAXPROCS` to 1. The readers of waiting triggers and of the replayed feed then ran for 200 ms before any export.
- With more processors, an export took the lock about 55 times, each time behind a batch of triggers or a frame of the feed.

**Fix.** A sample that is 0.5 s late raises the count to at least four processors, and lowers nothing. For up to 100 ms after a pause, the readers of triggers also leave the ring's reserve to
exports, as they always do for the Go library. That overwrites nothing, because eviction waits for those readers.

| Version, on an idle machine of 32 cores | First export, ms | Unaffected traces that lack a span, in each run |
|---|---|---|
| `f58f6dd` | 170 to 210 | 1,374; 915; 923 |
| With the scaler (`bd5777e`) | 90 to 180 | 100; 97; 930; 932 (an invalid run); 101; 108 |
| Also the reserve (`a70f3f0`) | About 30, in three runs | 0; 0; 0; 1,261; 0; 0 |

**Tests.** `TestPauseDoesNotCountAsIdleTime` and `TestReadersOfTriggersLeaveTheBufferToExportsAfterAPause` fail without the fixes.

**Cost.** After a pause of 1.4 s or more, triggers wait up to 100 ms longer on a host with OTLP input. Each drain reads the clock once more, which was not measured.

**What remains.** The reserve of a 64 MB buffer holds about two of these exports. Further ones wait until every waiting trigger is pinned, and the one loss above was 0.4 s after the pause.
An exporter with a full queue also drops whatever ends before its first export. Neither loss can be avoided in the agent without overwriting spans of waiting triggers. An exporter that drops its oldest
spans would confine the loss to the pause, which was not tried. The run at 120,000/s was not repeated. The case `drops_after_pause` of test/knownissues passed in its one run with the fixes, so it shows the remainder only now and then.

## Pins after the drain

Some runs ended with about 330 pins. They are no leak. In three runs at `9371548`, the fleet had no pin from about 50 s on. In two, new ones appeared about 15 s later, only on the two hosts that had been partitioned,
and the run ended with 282 and 42. In a longer scaled-down run such pins were gone within 4 s, while traces changed to `complete`. That matches the background search for traces that list a returned host,
which asks that host again. Every trace now lists a partitioned host, so the search lasts about as long as the drain. Nine runs at `f58f6dd` to `a70f3f0` ended with no pin.
