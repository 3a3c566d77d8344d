# A19: the status calls running hosts silent while their gateway is paused

**Found by** a model that tested the web UI in a browser.

**How it showed.** With two other coordinators paused, up to 43 of 60 running hosts were not `connected` for 3 to 6 s.

**Cause.** Heartbeats reach the other coordinators through the agent's gateway. An agent needs longer to leave a paused gateway than the 3 s after which it counted as silent.

**Fix.** A host whose heartbeats ended together with all input from its gateway has 10 s to appear on another path.

**Test.** `TestHostsStayConnectedWhileTheirGatewaysArePaused`, `TestOnlyASilentGatewayExplainsMissingHeartbeats`.

**Cost.** A host that dies with its gateway shows as silent up to 7 s later. The status of traces and the metrics do not use this rule.

**Two further cases** made that test fail on a busy machine. An agent has no session for a moment while it moves, and one that leaves this
coordinator as its gateway may move to a paused one. A host now counts as connected for 3 s after its last heartbeat even without a session,
and any silent gateway explains the silence of a host that has closed its direct session. So a killed agent shows as silent up to 3 s later.
