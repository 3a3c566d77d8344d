# A proxy that changes the parent and records nothing

## Problem

With Envoy's OpenTelemetry tracer between two plug-in services that keep a 1% sampler, nearly every trace was `incomplete` after 35 s. For an unsampled request
Envoy still writes its own span ID into `traceparent`, and exports nothing. The breadcrumb then names another span than the parent, so the visit was unlinked: the caller had
`call_unresolved` and the callee `parent_not_found`. A test with Envoy 1.40 showed that for all five clients.

## Options

| Option | Result |
|---|---|
| Send every call as sampled | The existing pipeline would get every request. Release 0.1.0 did that, and it was removed. |
| Link a visit whatever the parent | A recording proxy's lost span would not show. |
| The leader links an unsampled visit whose parent it cannot find | It also serves released clients. But every visit record needs the call and the parent, the trace waits for the search, and the stored span still has an absent parent in every viewer. Not built. |
| The client takes the breadcrumb's span as the parent if the flag is clear | Chosen. The visit is linked, the tree is whole, and nothing else changes. The trace is `complete` 4 to 9 ms after its trigger. |

The choice rests on one fact: whatever passes a foreign breadcrumb on with a clear flag has recorded nothing. A stock SDK or proxy sets the flag if it records, and
Retrace's own clients, which record with a clear flag, remove the inbound breadcrumb from every span's trace state.

## Cost

A stock service with a parent-based sampler cannot be told from a proxy. Between two plug-ins it no longer makes an unsampled trace `incomplete`. It had no span to lose.
