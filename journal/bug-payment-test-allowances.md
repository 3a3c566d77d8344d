# V5: the payment example's test was changed so that it passes

- **Found by:** a model that reviewed the history of the tests and wrote none of the code.
- **The filtered entry (53cf313):** it hid a loss interval from the test's own earlier restarts. The services are now killed before any restart, and each
  trace is read before the next kill. Nothing is filtered: the test expects exactly one unconfirmed `spans_dropped` for each plug-in that was killed
  earlier, because an edge entry no longer bounds the period (W10).
- **The wait after a restart (cd07e1c):** it is undone. Only a Node.js service, which SIGINT ends with no exit handler, gets the wait. The test passed 4 of 4 runs
  under `go test`. It failed 1 of 4 as a binary in a shell's background, which ignores SIGINT, so that the JVM was killed.
- **The order of the late consumer (beea787):** a host that is killed within a trace's period is unverified, so that trace cannot be `complete`. One late
  consumer precedes the kills and must be `complete`. A second follows them, and must have every span and list only killed plug-ins, unconfirmed.
