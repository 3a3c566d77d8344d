# H35: a purge after a loss makes `backup` refuse its directory

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After a lost pack and its repair, the first purge made `backup` report a further loss.
- **Cause:** The purge recorded the unreferenced stripes of the lost segments as lost data, which changed the pack's loss version.
- **Fix:** They only leave the blob's extents. A read treats a stripe outside those as lost, in case its segment returns.
- **Test:** `TestPurgeAfterALossDoesNotChangeTheLossVersion`.
- **Cost:** One binary search for each payload that is read. Not timed.
