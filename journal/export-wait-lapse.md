# A host's export wait lapses

## Problem

A stock SDK holds a span for up to 5 s, so a host with one made every status in the fleet wait `export_wait`. The host kept that wait until it had a new buffer, because a service may
be idle for any time. One span from a test tool, or from a service that had since moved to the queue, thus delayed every status for months.

## Decision

The wait lapses 10 minutes after the last stock span, or refused stock export. An outage of the agent does not count as idle time. The plug-ins' 300 ms over OTLP lapse in the same way.

An idle service can then take a request that no record refers to, and hold its span while the trace reads `complete`. None of the ways to lose that span is hidden:

| What happens next | What shows it |
|---|---|
| The span arrives | It adds a revision, because every host watches a trigger for longer than the export wait. The wait returns. |
| The agent is down, or refuses the export | Its loss intervals still start earlier by the wait. |
| The host crashes | It announced `RoleIdleExporter`, so the coverage log starts its silence earlier by the wait. It keeps that role for one wait after the next span, because its earlier proofs stand. |

Keeping the wait while an exporter's connection is open was rejected by analysis: HTTP exporters close idle connections, and a Collector keeps one for every signal.
The lifetime equals the late window. No other value was measured.
