# V5: the payment example's test was changed so that it passes

- **Found by:** a model that reviewed the history of the tests and wrote none of the code.
- **The filtered entry (53cf313):** it hid a loss interval from the test's own earlier restarts. The services are now killed before any restart.
  A wider filter replaces it: an edge entry no longer bounds the period (W10), so the earlier kills of other plug-ins give unconfirmed `spans_dropped`.
- **The wait after a restart (cd07e1c):** it stays. SIGINT ends the example's Node.js services with no exit handler, so their last spans may be lost and
  the loss interval is the correct answer. Whether the Java and Python services need the wait was not examined.
- **The order of the late consumer (beea787):** it stays. A host that is killed within a trace's period is unverified, so that trace cannot be `complete`.
