# X222: no purge succeeds while the disks are low

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** With all six coordinators below `--min-free-disk`, each purge failed with `only 0 of 6 coordinators can take fragments`. Deleted spans stayed on disk, and could not make space.
- **Cause:** The rewrite of a blob used only the coordinators that take new data.
- **Fix:** If those give no safe layout, it uses all that are above the reserve for the Raft log. A coordinator now reports that state too.
- **Test:** `TestPurgeUsesTheSpaceBelowMinFreeDisk`.
- **Cost:** The old and the new fragments of a blob briefly share the space below `--min-free-disk`.
- **Regression:** [H281](bug-purge-fills-low-disks.md). The purge still fails if its rewrites do not fit above the log reserve.
