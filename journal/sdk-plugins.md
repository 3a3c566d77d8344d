# SDK plug-ins

A plug-in must count visits inside an official SDK, export within 200 ms, and add at most 10% to that SDK's CPU.
[The manual](../docs/plugins.md#figures) has the benchmark. The numbers here are single profiling runs on a busy machine,
in µs for a request of three spans and one call, so they show only directions.

## Extension points

| SDK | Chosen | Rejected |
|---|---|---|
| Java | The sampler wraps each span's trace state in an object that holds the visit. | A map by span leaks spans that never end, and a weak one is internal API. |
| Java trigger | The propagator hands a function across the agent's class loaders. | A second HTTP client in the application could not flush first. |
| Python | The `opentelemetry_pre_instrument` entry point | Only one distro or configurator loads, so ours would displace the user's. |
| Node.js | Load first and wrap `NodeSDK.start`. | Loading second finds no provider when the exporter is `none`. |

Setting the sampled flag for stock callees would make each parent-based sampler send everything to the existing back
end. The breadcrumb's suffix `:u` therefore carries the real decision.

## CPU

| Change | Stock | Plug-in |
|---|---|---|
| Python with the SDK's encoder | 424 | 529 |
| Fill messages in place, and do not hash the resource for each span | 448 | 385 |
| Node.js with the SDK's serializer | 66 | 87 |
| Keep the breadcrumb out of `TraceState`; send the records as bytes (reverted) | 67 | 80 |
| A one-pass encoder, under the profiler | 78 | 80 |
| Node.js at 100 requests/s, with `node:http` | 553 | 652 |
| The same on a plain socket | 598 | 648 |
| Java with the SDK's marshaler: export threads; JIT compiler; all | 18.5; 6.5; 34.1 | 15.5; 11.4; 39.6 |
| Java with a one-pass encoder: the same three | 18.3; 4.4; 32.0 | 11.9; 11.2; 35.0 |

At low rates the seven requests per second dominate, because the stock exporter sends about one. Python's cached resource
and its extraction without `TraceState` were not measured by themselves.

In both Java profiles the whole excess is the JIT compiler, which is still working after a minute at 2,500 requests/s.
A longer warm-up has not been measured. Java first seemed to cost 119% more at 20,000 requests/s. That was wrong: the
stock exporter was dropping most of its spans, and the benchmark fails on any drop.

## Found only with real instrumentation

- Java's RabbitMQ instrumentation left a call with no callee for each message. A second injection into the same carrier
  now reuses the call ID, which resolved it.
- Node.js makes a client span for each name lookup, which the status rules did not exempt once it had a call record.
- A thread pool created before gevent's monkey patching blocked the whole worker at the first trigger.
- gunicorn waits 30 s for nginx's idle connections after SIGTERM, and a draining agent leaves after 15 s without a span.
  A trigger after that correctly gives `incomplete`.
