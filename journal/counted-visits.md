# Counted visits and verified breadcrumbs

## Problem

A stock SDK cannot say what it dropped or whom it called, and three plug-ins must agree with the Go library. At a31326f a breadcrumb also had the plain hash of a host name, and any caller that imitated one got the server's hash back.

These choices were made by analysis. None of the rejected options was built.

## Where the records travel

| Option | Result |
|---|---|
| Attributes on users' spans | Other exporters in the process would store them, and nothing arrives before a span ends, so a killed service leaves no open visit. |
| One marker span per record | Three further spans per visit would use more than the plug-ins' whole CPU allowance of 10% at 12 spans per visit. |
| A second endpoint | An end record could overtake its spans. |
| One marker span per request, with text lines | Chosen. Java and Node.js already hold IDs as hexadecimal strings, and every OTLP encoding carries a string. |

The agent stores ends after the request's spans, because a pin between two batches would otherwise see counts that disagree. It ignores a repeated sequence number, because a retried request would double the spans under one count.

## Which cluster sent a breadcrumb

| Option | Result |
|---|---|
| The coordinator looks the host up in its registry | Too late: the server has answered, and its agent does not know that it had an unlinked visit. |
| A keyed hash over each call | Needs cryptography in each plug-in. |
| One encrypted token per host | Chosen. A plug-in copies a string, and only the agent and the Go library hold the key. |

A third party that has received a token can send it back. It then learns another token, and no host. But a callback with the unchanged headers would be a linked visit, on a host that the status does not wait for. So the agent also gives services the declared addresses, as one regular expression, and those calls carry no breadcrumb. A destination that is declared only by scope, attribute or IPv6 prefix still gets one.

A version 1 breadcrumb names no cluster. Ignoring it would leave the calls of a31326f's library unmatched, because they have no span ID. Trusting it would keep the leak. Its visit is therefore unlinked and keeps the call ID.

## The sampled flag

Setting it on every call made stock SDKs downstream record, and also made them send all traces to their existing exporter. The flag is now the sampler's own, and callees are migrated first.

## Forwarded headers

A forwarded breadcrumb gives a linked visit on a host that the status does not wait for. Removing it from the inbound headers is not always possible: Java has only a getter. A visit whose breadcrumb stays is therefore marked, and widens the candidates. Marking every visit with a carrier other than HTTP would also cover carriers that are copies, but would make every trace through a queue depend on the whole fleet.

## Calls that were not sent

An error describes only the last attempt. The JDK's `HttpClient` and Go's `net/http` repeat a request within one span, so a refused connection there hid a callee that had served the first attempt and was killed. Neither the method nor the error type excludes that: both clients can repeat a POST, and a name can vanish with its pod. The error now counts only in instrumentation that makes one span for each attempt.
