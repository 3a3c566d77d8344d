# W243: a plug-in process that cannot export is forgotten

- **Found by:** a model that tested the agent, the connectors and the clients and wrote none of the code.
- **Symptom:** A process lost its connection to the agent, and consumed a message 20 s later. The trace was `complete` without its span.
- **Cause:** The loss interval of a silent process ends when the agent detects the silence. By the code, a process beyond the 1,024 tracked ones had no interval at all.
- **Fix:** Wherever the agent still hears the process, the loss now continues until 15 s after its last request:
  - An export, or a request for the propagation settings, with a token that was valid since the agent started and no longer is. That includes stock exporters.
    A token that was never valid does not count, or a client without credentials could make every trace `incomplete`.
  - A watermark of a process that does not fit in the table, which now holds 4,096.
- **Test:** `TestExporterWithARevokedTokenIsAnOngoingLoss`, `TestPluginProcessBeyondTheLimitIsAnOngoingLoss`. With the Node.js plug-in and a revoked token, 4 of 4 partial traces were `complete` before and none after. The limit was not tested with real processes.
- **Cost:** While such an exporter runs, all traces list its host. That loss stays if the token is restored and the backlog arrives. The holder of a revoked token can cause it until the agent restarts.
  An export with a token hashes it twice. Speed was not measured.

With [the queue](plugin-queue.md) neither cause exists: it needs no token, and the kernel tells the agent whether the process is alive.

Over OTLP, [the visit stream](visit-stream.md) tells a kill, which sends FIN, from a partition, in which probes go unanswered. The loss then continues for up to 2 minutes (`TestProcessThatIsCutOffIsAnOngoingLoss`).

**Open** beyond those 2 minutes, after a reset, and with no stream: for a process that the agent does not hear, or whose token was revoked before the agent started, which a tester confirmed for a takeover: the digests of earlier tokens are not handed over, and that was not attempted. In the reproduction the agent receives the same input as after a kill: a closed
connection, and then nothing. It must therefore give both the same status. Either every killed process marks all later traces for ever, or the loss ends after some time, which the
cut-off process can exceed. A longer time only moves the limit, and each kill then marks that much more traffic. The protocol has no operating-system process ID to probe, and a process behind a
proxy or in another PID namespace could not be probed. This part rests on that argument, and no code was tried. A counted caller still reports such a callee as `call_unresolved`.
The expected failure is `silent_plugin_process.py`.
