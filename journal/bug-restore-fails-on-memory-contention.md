# A41: a restore of large traces ends early under a small `--memory-limit`

- **Found by:** A model that wrote cases for the known issues, and wrote none of the code.
- **Symptom:** A restore of 16 traces of 90 MB into coordinators with 128 MB failed with "not enough memory", and left parts of traces. If only a leader had that limit, its refusal arrived as 503 and ended the restore.
- **Cause:** Eight shards competed for memory that holds one large request, and each request had five attempts. A forwarded refusal lost its kind.
- **Fix:** A request above 8 MiB, and any retry, is the only one in flight. A leader's refusal is 413, and the size probe goes to the shard of its trace.
- **Test:** `TestConcurrentShardsDoNotExhaustTheRetriesOfARequest` and `TestRefusalOfAForwardedImportKeepsItsKind`. Each fails without its fix.
- **Cost:** Large revisions are restored one at a time. On a loaded machine, that case took 127 s, and restored all but one refused trace.
- **Remains:** A restore that `--timeout` or a failure interrupts leaves parts of traces above 8 MiB, until it is repeated.

**Open.** No fix of that was attempted. test/knownissues has an expected failure.
