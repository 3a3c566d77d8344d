# A web UI that refreshes without losing state

Each refresh replaced the page, and with it focus, scroll position, selection and collapsed rows.

| Option | Result |
|---|---|
| A framework | Not built: it needs a build step or vendored code, for three pages. |
| Save and restore each kind of state | Not built: selected text and open disclosures would each need their own code. |
| Patch the existing nodes from a new tree | Chosen: about 25 lines. Inputs stay outside the patched regions. |

The overall state is computed by the coordinator, so `retrace status`, the cluster page and a page that gets a 503 give the same
cause. A request that takes over 2.5 s raises a notice but is not aborted, because a large trace or a long search may need more.

Stack traces first scrolled sideways. The screenshot showed that this hid the file and line of every frame, so they wrap.

Grafana is not on conda-forge, so its data sources were checked against their source code. Besides the absent `status`, `scope` and
`resource`, that showed three more failures: a resource with no attributes hides its spans, a NaN attribute fails the whole trace,
and an end before the start gives a duration of centuries.

## Reports that were false

| Symptom | Cause | Change |
|---|---|---|
| Back after Sign out showed traces, and Back between searches the newer form | The back/forward cache restores the document as it was left | On `pageshow`, reload if the token has changed, and reset the form. `no-store` was not tried: it would cost every Back its scroll position. |
| Without a quorum, "open another coordinator" every 9 s | A read waits up to 8 s for a leader, and any request over 2.5 s counted as silence | A slow request starts a request to `/healthz`, and only that one counts. |
| After a coordinator's pause, nearly all hosts were silent | The status was built before the queued heartbeats were read | For 3 s after a start or a pause, the status waits for missing heartbeats. Counting such hosts as connected would hide a dead one. |
| The critical path omitted a child of 950 ms | Any overlap with the next child excluded it, even 0.1 ms | See below. |

A fixed tolerance for overlap would suit only one time scale. The first fix took the child that ended last, if most of it preceded
the next one. That lets a background span of 0 to 950 ms displace the real chain of 1 to 800 and 800 to 1,000 ms. The path now takes the child
that ended closest to the start of the next, on either side.

Once the status no longer listed silent hosts after a pause, the cluster page's fault test failed on two cores. It saw `healthy` just after
one coordinator resumed, cut off another, and every shard stopped: the two that had stayed up were still [paired](replica-rejoin.md). The
false report had delayed the test past that moment. The status now names a pairing, and a page keeps its notice until it has new data.
