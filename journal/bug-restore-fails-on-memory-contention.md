# A41: a restore of large traces ends early under a small `--memory-limit`

- **Found by:** A model that wrote cases for the known issues, and wrote none of the code.
- **Symptom:** A restore of 16 traces of 90 MB into coordinators with 128 MB failed with "not enough memory", and left parts of traces. If only a leader had that limit, its refusal arrived as 503 and ended the restore.
- **Cause:** Eight shards competed for memory that holds one large request, and each request had five attempts. A forwarded refusal lost its kind.
- **Fix:** A request above 8 MiB, and any retry, is the only one in flight. A leader's refusal is 413, and the size probe goes to the shard of its trace.
- **Test:** `TestConcurrentShardsDoNotExhaustTheRetriesOfARequest` and `TestRefusalOfAForwardedImportKeepsItsKind`. Each fails without its fix.
- **Cost:** Large revisions are restored one at a time. On a loaded machine, that case took 127 s, and restored all but one refused trace.

## An interrupted restore left a partial `complete` trace

- **Cause:** A trace above 8 MiB is committed in parts. A part that ended with the revision from before the late spans read as `complete`, and any other as `collecting` for ever.
- **Fix:** The last revision of each part but the final one is `incomplete` with an unconfirmed `storage_lost`. A reader removes that gap once the next revision of the backup follows. A leader's revision inherits it.
  The gap is in the revision itself, so a search, a backup and an earlier release see it too.
- **Test:** interrupted_restore_test.go, which fails without the fix.
- **Cost:** The export sends the first parts of such a trace as `incomplete`, before the revision with its real status. A coordinator of an earlier release reads a trace that was restored in parts as `incomplete`.
- **Rejected:** A separate marker revision after each part changes the count of revisions, so the export would repeat all earlier spans with each part. Hiding the parts until the last one needs a commit of unbounded size or a new page format.

The stored spans stay readable, and a repeated restore adds the rest.
