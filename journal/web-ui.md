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
