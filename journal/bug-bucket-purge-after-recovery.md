# X26: purges and backups of a bucket fail after a shard is rebuilt

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After a recovery from a replica that had missed a purge, every later purge failed and left deleted spans in the bucket. A backup could fail too.
- **Cause:** The bucket kept the zeros of the first purge, which the recovered catalog did not list. They read as corruption.
- **Fix:** A purge erases a deleted trace's page in a bucket without needing its content, and removes an invalid range whose pages are all erased. A repeated deletion starts a purge at once.
- **Test:** `TestRepeatedDeletionRecordsAnUndonePurgeOfTheBucket`.
- **Cost:** Such a purge reads the whole pack. Not timed.
