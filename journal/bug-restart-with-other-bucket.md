# A224: a member that restarts with another prefix accepts triggers

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** In a cluster with no stored trace, a coordinator with another `--s3-prefix` was ready and led a shard. Its accepted traces got 503 once the flag was corrected.
- **Cause:** Only `init`, `add` and `replace` compared the flags.
- **Fix:** A coordinator records its bucket and prefix once they are proven to be the cluster's (bug-wrong-prefix-is-recorded.md). With other values it opens no shard, and its readiness names the file.
- **Test:** `TestNodeThatHasUsedABucketOpensNoShardWithAnotherPrefix`.
- **Cost:** After moving the objects to another bucket, the operator must delete that file on each coordinator.
- **Empty disk:** Such a member has no record, and 8 of 24 accepted traces were unreadable afterwards. It now takes its first cluster state, polled or pushed, only from a member that uses the same store, by that member's
  record if it has one. The same run then had no unreadable trace, with another prefix and with `--store replicated`. `TestMemberWithAnEmptyDiskAndAnotherStoreTakesNoState` shows it.
  That costs one request before the first state, and one optional field in each of two messages. A member of an earlier release reports no location, so its state is taken unchecked.
- **No record yet:** A member that keeps its disk but has no record, as in an upgrade, now writes nothing, is not ready and leads nothing until it has evidence. In order of strength, that is a member's record, an object of the
  oldest pack of one of its shards, or, in an empty store, the flags of most members that answer. The flags alone would pass an upgrade with the same wrong prefix everywhere. `TestMemberWithoutARecordRefusesAnotherPrefix` has the three cases.
