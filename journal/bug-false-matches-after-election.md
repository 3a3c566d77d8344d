# D250: false matches after an election displace late spans

A regression of the fix of [W142](bug-match-after-unknown-silence.md).

- **Found by:** A model that tested the core and wrote none of the code.
- **Symptom:** After the kill of a coordinator in a storm, a cluster on one CPU lost about five times as many late spans as without that fix. All were listed.
- **Cause:** A new leader knew no host's silence, so for 30 s it looked up each false match in the store. Those lookups shared the queue and the limit of true matches,
  and the hosts kept each false match until its answer.
- **Fix (partial):** Those lookups have their own queue, which waits for all other checks and uses at most half of the loads.
- **Test:** `TestFalseMatchesAfterAnElectionDelayNoLateSpan`.
- **Cost:** A true match of an expired key waits longer. Not measured.
- **Attempt (2dedf223, undone):** In a storm, the coverage record said every 3 s up to when the hosts had answered, and a new leader released the false matches of a host that was back within 20 s.
  A host counted as answered while its match still awaited a lookup. After a storm, an S3 outage of 76 s and a leader's kill, a model that tested the fix saw 2 of 100 traces stay `complete` without a late span.
  That was one run of three, with no baseline, but the attempt's own gain was not established either.

**Fixed by the coverage log.** In a storm it says several times a second how far the hosts have answered, and a match that awaits its lookup is a pending marker. So a new leader
knows that a connected host was not silent, and looks nothing up. `TestFalseMatchOfAConnectedHostNeedsNoLookupAfterAnElection` checks that. A shard that was idle for over 10 s
still makes the lookups. The measurements below are of the earlier core, and were not repeated.

**Measurements.** Each pair ran side by side on an overloaded machine, and counts the traces of 5,000 that lost a late span. Two runs of one build differed by up to twelve times
(625 and 51), so these pairs do not establish the size of the gain, or whether the delayed release or the lookups did more harm.

| Build | Compared with | Pairs | Pairs with fewer losses | Total losses |
|---|---|---|---|---|
| The queue and the attempt | The regression | 7 | 4 | 3,575 and 4,544 |
| The queue and the attempt | No fix of W142 | 10 | 5 | 3,199 and 2,066 |
| Only the second queue | The regression | 4 | 3 | 2,040 and 3,556 |

Six of those ten runs logged every 500th lookup of an unknown key. Five logged none after the election. In the sixth, one coordinator made about 6,500; the cause was not found.

**Accepted traces in overload.** `storm.yaml` at 260,000/s starts seconds after the cluster's first election. A dedicated machine ran three builds in turn, three times.
The last build always ran directly after the second, so the order may account for part of the difference.

| Build | Accepted storm traces that are `incomplete` | Goodput, thousands |
|---|---|---|
| `1a1b108`, before the fix of W142 | 27,267; 8,267; 191 | 90; 120; 139 |
| `3cf7c90` | 27,941; 15,648; 8,628 | 78; 116; 130 |
| `3cf7c90` with no lookup for an unknown silence | 836; 1,756; 360 | 108; 138; 137 |
