# H37: a purge hangs if a pack expires while it runs

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** `admin purge` did not end, and the leader logged `index file is damaged` 455,785 times in 20 s.
- **Cause:** The purge lists the packs once. The index took the removed table of an expired pack for damage, and the read was repeated after each rebuild.
- **Fix:** `Index.ReadTable` reads nothing for a pack below the start of the reader's catalog.
- **Test:** `TestPurgeFindsNoPagesInAPackThatHasExpired`, which fails without the fix.
- **Cost:** None.
