# A59: a burst of rule matches after a restart made the cluster `degraded`

- **Found by** a model that tested the agent and wrote none of the code.
- **Symptom.** After a takeover, 100 matches of a rule with `last_requests: 5` counted 175 triggers as `expired`, although no earlier request existed.
- **Cause.** Each match queued its own scan of the ring. The queue held 64, and a search that did not fit counted everything that it lacked.
- **Fix.** One scan serves all waiting searches and reads each candidate once, so the queue can hold 4,096. Only a search beyond that, or one that the scan's
  timeout or its limit of 131,072 traces leaves unfinished, still counts as `expired`.
- **Test.** `TestBurstOfRuleMatchesAfterARestartFindsEveryEarlierRequest`.
- **Cost.** Not measured. The scans still take at most a tenth of a core, and only while the ring has spans of an earlier process.
