# SDK plug-ins

[The queue](plugin-queue.md) has since replaced OTLP as the default, and the encoders and benchmarks below.

A plug-in must count visits inside an official SDK, export within 200 ms, and add at most 10% to that SDK's CPU.
[Figures](#figures) has the benchmark. The other numbers are single profiling runs on a busy machine,
in µs for a request of three spans and one call, so they show only directions.

## Extension points

| SDK | Chosen | Rejected |
|---|---|---|
| Java | The sampler wraps each span's trace state in an object that holds the visit. | A map by span leaks spans that never end, and a weak one is internal API. |
| Java trigger | The propagator hands a function across the agent's class loaders. | A second HTTP client in the application could not flush first. |
| Python | The `opentelemetry_pre_instrument` entry point | Only one distro or configurator loads, so ours would displace the user's. |
| Node.js | Load first, wrap `NodeSDK.start`, and edit the pipeline that it builds. | Loading second finds no provider when the exporter is `none`. Rebuilding the pipeline needed internal modules that 0.300 no longer exports. |

## Leaving the existing pipeline alone

| Fault of release 0.1.0 | Chosen | Rejected |
|---|---|---|
| Any listener on port 4318 got every span. | The first request on each connection is `GET /api/v1/propagation`, and its answer is the proof. | One proof per process: a collector can take the port between two exports, and `HttpURLConnection` reconnects unnoticed. A path that only agents serve: the body still leaves the process. |
| The stock exporter was removed by its address, so that collector lost its own spans. | The exporter stays, and discards a batch only while its endpoint is a verified agent. | Deciding once at the start: the agent may start later. |
| The sampled flag was set for stock callees, which then exported everything. | The flag is the sampler's. `:u` is still read, and no longer sent. | Keeping `:u`: only plug-ins read it. |
| W3C Trace Context was added last, so its parent replaced that of B3. | The service's propagators run unchanged, and the plug-in reads and writes only `tracestate`. | |
| Java agents up to 2.28 sent nothing. | A plain socket, which needs no internal class to suppress tracing. | |
| `GlobalOpenTelemetry.getOrNoop` is absent from the APIs of Spring Boot 3.3 and 3.5. | `get`, only under the Java agent, where it sets nothing. | |
| uWSGI forks without Python's hooks. | Compare the process ID when a span starts. | |

The first uWSGI fix kept the export thread in the master process. With `--lazy-apps` both workers then hung in every run,
and the stock SDK alone did not. The likely cause is a fork while that thread waits for the GIL. The master now has no thread.

The new tests also showed that Python's samplers return no attributes with a refusal, so unsampled spans had lost the
attributes given at their start.

## Telling an idle process from a killed one

A plug-in used to end each burst with a request that had no watermark. A process that then served a request and was killed looked
idle. It now sends a watermark every 150 ms, and omits it only at exit. That needs no new record, so either side can be of the earlier
release. A slower heartbeat would let a status be decided between the kill and the missed request.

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

## Figures

Three runs of commit 4743844 on one 32-core AMD EPYC machine, with the three benchmarks running at the same time:

```sh
go test ./test/plugins -run - -benchtime 1x -bench Latency -warmup 30s -measure 20s
go test ./test/plugins -run - -benchtime 1x -bench ServiceCPU -warmup 45s -measure 15s
go test ./test/plugins -run - -benchtime 1x -bench SpanCPU -warmup 60s -measure 20s
```

At 200 payments/s, of which 15% fail or are slow, each triggered trace was `complete` and `exact`. That took 493 to 498 ms
(median) and 557 to 565 ms (p99) from the later of trigger and response.

For CPU, an untraced, a stock and a plug-in process run side by side. The stock SDK's cost is the difference between the
first two, with OTLP export. The last column is what the plug-in adds to that cost. The target is at most 10%.

| Program | Requests/s | Stock SDK, µs per request | Plug-in, in each run |
|---|---|---|---|
| Java `checkout` | 200 | 200 to 373 | +14%, +122%, +7% |
| Python `risk` | 200 | 1,467 to 1,560 | +3%, -4%, +2% |
| Node.js `authorizer` | 200 | 350 to 550 | -4%, +5%, +18% |
| Node.js `receipts` | 200 | 243 to 290 | -14%, +11%, +9% |
| Only three spans and a call: Java agent | 2,500 | 21 to 22 | +46%, +40%, +40% |
| The same: Java SDK | 2,500 | 16 to 19 | +46%, +38%, +51% |
| The same: Python | 1,000 | 406 to 437 | -27%, -28%, -25% |
| The same: Node.js | 5,000 | 47 to 52 | -9%, -6%, -7% |

Java misses the target in these runs, which precede its own span encoder. They also precede the requests of an idle process.
