# D49: a purge removes parity from other traces

- **Found by:** A model that tested the operator's tools and wrote none of the code.
- **Symptom:** After `--store-parity` was lowered and one trace was purged, two lost disks destroyed traces that were stored with a parity of 2.
- **Cause:** A purge chose the layout of the rewritten blob from the current setting alone.
- **Fix:** The new layout survives the loss of as many nodes as the old one, up to three.
- **Test:** `TestPurgeKeepsTheParityOfStoredTraces`.
- **Cost:** A purge needs as many writable coordinators as it did under the higher setting.
