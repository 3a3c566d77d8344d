# X6: the agent wrote to a buffer file of another user

- **Found by:** A model that tested the guards and wrote none of the code.
- **Symptom:** Unredacted spans were in a file with another owner and mode 0666.
- **Cause:** Only the default `--buffer-dir` was checked.
- **Fix:** The buffer, queue and spill directories and the mapped files must belong to the agent's user or root. A wider file mode is reset to 0600, since a volume's `fsGroup` sets one.
- **Test:** `TestOpenRefusesFilesOfAnotherUser`, which needs root.
- **Cost:** A user who creates the directory first keeps the agent from starting until it is deleted.

**A failed attempt,** found by a model that tested the fixes and wrote none of the code. Resetting the mode updated the change time, which started a new incarnation, and replayed keys then reopened stored traces with `buffer_lost`. The mode is now reset after that time is read, a replay skips traces stored before a buffer loss, and recovery does not list the newest trace if it is stored (`TestRecoveryDoesNotListAStoredTraceAsAnArrival`, `TestResettingTheFileModeKeepsTheIncarnation`, `TestReplaySkipsTracesThatAnEarlierIncarnationStored`).
