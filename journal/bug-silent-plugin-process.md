# A104: a plug-in process that is busy for 5 s marks the traces of all hosts

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** A Node.js handler computed for 7 s. Its own whole trace and one of another host had `spans_dropped`, also when they were triggered 10 s later.
- **Cause:** A process that is silent for 5 s counts as killed, and the loss interval stayed after it had resumed. Since every host is a candidate of every trace, all traces of that period listed the host.
- **Fix:** The agent stores the interval as before, and keeps the earlier loss log in memory. When the same process ID sends a watermark that is at most one export wait old, or its
  final export, everything that it wrote has arrived or is under an `L` record. The agent then restores the log without that interval. Any other loss in between, an `L` included, makes it permanent.
- **Test:** `TestResumedPluginProcessLeavesNoLoss`, `TestSilenceIsWithdrawnOnceTheBacklogHasArrived`, `TestWithdrawalKeepsALaterLoss`.
- **Cost:** About 3 KB in the agent, and no change of a format. Speed was not measured.
- **Remains:** A trace that is verified during the silence lists the host, because a busy process cannot be told from a killed one. The interval also stays after a restart or takeover of the agent.
