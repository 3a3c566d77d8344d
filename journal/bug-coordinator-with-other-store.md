# H36: a coordinator with another store joins the cluster

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After `admin replace` with another `--s3-prefix` or `--store`, the new node led a shard whose triggers failed.
- **Cause:** Nothing compared these flags between nodes.
- **Fix:** `init`, `add` and `replace` compare the back end, bucket and prefix with those of the node that runs the command.
- **Test:** `TestNodeWithAnotherStoreIsRefused`.
- **Cost:** One optional field in a node's identity. For a restart, see bug-restart-with-other-bucket.md.
