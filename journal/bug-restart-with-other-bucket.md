# A224: a member that restarts with another prefix accepts triggers

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** In a cluster with no stored trace, a coordinator with another `--s3-prefix` was ready and led a shard. Its accepted traces got 503 once the flag was corrected.
- **Cause:** Only `init`, `add` and `replace` compared the flags.
- **Fix:** A coordinator records its bucket and prefix once it has a shard and the bucket has served it. With other values it opens no shard, and its readiness names the file.
- **Test:** `TestNodeThatHasUsedABucketOpensNoShardWithAnotherPrefix`.
- **Cost:** After moving the objects to another bucket, the operator must delete that file on each coordinator.
- **Limit:** A member that restarts with other flags and an empty disk has no record.
