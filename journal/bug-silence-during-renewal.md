# W85: a host that was cut off during a renewal lost late spans silently

- **Found by:** A model that tested the real programs and wrote none of the code.
- **Symptom:** In a storm, a host missed the renewal of reserved keys for 40 s and overwrote their late spans. The traces stayed `complete`.
- **Cause:** The leader ignored an overwrite in the answer to a renewal if it was over 30 s old. That bound holds only for a host that has answered all along.
- **Fix:** For 30 s after a host's return, the bound includes its silence, or the late window if the leader does not know that.
- **Test:** `TestLateSpanThatIsOverwrittenWhileItsHostMissesTheRenewalIsListed`.
- **Cost:** A renewal after an election can reopen traces whose overwrite is already listed. Not measured.
- **Limit:** By reading, the host must return while the key is reserved, and must still have the fingerprint.
