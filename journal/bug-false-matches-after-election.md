# D250: false matches after an election displace late spans

A regression of the fix of [W142](bug-match-after-unknown-silence.md).

- **Found by:** A model that tested the core and wrote none of the code.
- **Symptom:** After the kill of a coordinator in a storm, a cluster on one CPU lost about five times as many late spans as without that fix. All were listed.
- **Cause:** A new leader knew no host's silence, so for 30 s it looked up each false match in the store. Those lookups shared the queue and the limit of true matches,
  and the hosts kept each false match until its answer.
- **Fix:** While the late window has over 131,072 keys, the coverage record says every 3 s up to when the hosts have answered. It excepts a host that has returned from a
  long silence in the last 30 s. A new leader releases a host's false matches at once if the host is back within 20 s of that time: the log keeps each key for 30 s after its
  promised window. The remaining lookups have their own queue, which waits for all other checks and uses at most half of the loads.
- **Test:** `TestElectionInAStormCausesLookupsOnlyAfterALongSilence`, `TestFalseMatchesAfterAnElectionDelayNoLateSpan`.
- **Cost:** An optional field of the record. In a storm each shard commits a record every 3 s in place of every minute, which takes a pass over the hosts. Not measured.
- **Limit:** The lookups remain after an outage of over 20 s, after a leader of an earlier release, and if a host has joined since the last record.

**Measurements.** Each pair ran side by side on an overloaded machine, and counts the traces of 5,000 that lost a late span. Two runs of one build differed by up to twelve times
(625 and 51), so these pairs do not establish the size of the gain, or whether the delayed release or the lookups did more harm.

| Build | Compared with | Pairs | Pairs with fewer losses | Total losses |
|---|---|---|---|---|
| The fix | The regression | 7 | 4 | 3,575 and 4,544 |
| The fix | No fix of W142 | 10 | 5 | 3,199 and 2,066 |
| Only the second queue | The regression | 4 | 3 | 2,040 and 3,556 |

Six of those ten runs logged every 500th lookup of an unknown key. Five logged none after the election. In the sixth, one coordinator made about 6,500; the cause was not found.
