# D30: a takeover during a slow spill write ended both agents

- **Found by:** A model that tested recorded histories and wrote none of the code.
- **Symptom:** With a write of 6 s, both processes exited with status 1.
- **Cause:** The new process waited only 3 s for the lock that the old one held until its write ended.
- **Fix:** The old process makes its offer only once the disk is idle, and refuses after 10 s. After the state has arrived, the new one waits for the lock without a timeout.
- **Test:** `TestSuccessorWaitsForAPredecessorThatClosesTheBufferLate`, `TestTakeoverIsRefusedWhileTheDiskIsStalled`.
- **Cost:** A write that stalls after the offer pauses the host until it ends.
