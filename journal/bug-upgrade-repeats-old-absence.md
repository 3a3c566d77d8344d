# A116: an upgrade makes whole traces list a host that returned long ago

A model that tested the fix of [W20](bug-expired-host-returns-with-loss.md) on the real programs, and wrote none of the code, found it.

- **Symptom:** An archived host had returned under the earlier release. After the upgrade, `complete` traces from after that return listed it.
- **Cause:** A record without the new field `returned` meant that the host was still away, and the earlier release never writes that field. The new leader dated the return at its election.
- **Fix:** The record marks the opposite, `absent`, so an earlier release's record adds no absence.
- **Test:** `TestRecordOfAnEarlierReleaseAddsNoAbsenceForAHostThatReturnedLongAgo`.
- **Cost:** An archived host that returns between the earlier release's last record and the first election of this one is not checked, as in the earlier release.

The same model noted by reading that a later departure under that name restored the mark on the old entry. Only the latest entry has it now
(`TestReturnDuringAnElectionAddsAnAbsenceOnlyIfTheLastDepartureWasAnExpiry`).
