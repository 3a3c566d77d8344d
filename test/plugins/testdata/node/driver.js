// Runs the commands of driver_test.go.
'use strict';

const { once } = require('node:events');
const readline = require('node:readline');
const { Worker } = require('node:worker_threads');
const { trigger } = require('@dalmora-pay/retrace-otel');
const { ROOT_CONTEXT, SpanKind, context, propagation, trace } = require('@opentelemetry/api');
const { generateSpans } = require('./span_generator');

const tracer = trace.getTracer('driver');
const spans = {};

const getContext = (span) => (span ? trace.setSpan(ROOT_CONTEXT, span) : ROOT_CONTEXT);
const getParent = ({ parent, headers }) => (headers ? propagation.extract(ROOT_CONTEXT, headers) : getContext(spans[parent]));

function runInSpan(name, options, parent, body) {
  tracer.startActiveSpan(name, options, parent, (span) => {
    body();
    span.end();
  });
}

const carriers = {
  map: (headers) => headers,
  read_only: Object.freeze,
  buffers: (headers) => Object.fromEntries(Object.entries(headers).map(([key, value]) => [key, Buffer.from(value)])),
  metadata: (headers) => require('@grpc/grpc-js').Metadata.fromHttp2Headers(headers),
};

const operations = {
  start({ span, kind, parent, headers, link, links: linked = link ? [link] : [], attributes, scope }) {
    const parentContext = getParent({ parent, headers });
    const links = linked.map((message) => ({ context: trace.getSpanContext(getParent(message)) }));
    spans[span] = (scope ? trace.getTracer(scope) : tracer).startSpan(span, { kind: kind - 1, attributes, links }, parentContext);
    const { traceId, spanId } = spans[span].spanContext();
    return { trace_id: traceId, span_id: spanId, own_tracer: String(!spans[span]._spanProcessor?._spanProcessors) };
  },
  inject({ span, headers = {} }) {
    propagation.inject(getContext(spans[span]), headers);
    return headers;
  },
  add_links: ({ span, links }) => void spans[span].addLinks(links.map((message) => ({ context: trace.getSpanContext(getParent(message)) }))),
  end: ({ span }) => spans[span].end(),
  generate: ({ count, rate }) => generateSpans(tracer, count, rate),
  flush: () => trace.getTracerProvider().getDelegate().forceFlush(),
  link_without_context: () => tracer.startSpan('a', { links: [{ context: undefined }] }).end(),
  link_with_text_state: () => tracer.startSpan('a', { links: [{ context: { traceId: 'ab'.repeat(16), spanId: 'cd'.repeat(8), traceState: 'a=b' } }] }).end(),
  replace_propagator() {
    propagation.disable();
    propagation.setGlobalPropagator(new (require('@opentelemetry/sdk-node').core.W3CTraceContextPropagator)());
  },
  async terminate_worker({ name }) {
    const worker = new Worker(require.resolve('./worker.js'), { workerData: name });
    await once(worker, 'message');
    await worker.terminate();
  },
  set_all_fields({ span }) {
    const numbers = [0, 128, -5, 2 ** 32, 2 ** 53, 2 ** 63, 0.5];
    const texts = ['', 'é', '😀', ...[48, 49, 127, 128, 16_383, 16_384].map((length) => 'x'.repeat(length)), null];
    spans[span].setAttributes({ numbers, texts, flag: false }).addEvent('event', { numbers });
    spans[span].setAttributes({ order: { items: [{ sku: 'A-17' }], empty: {} }, digest: new Uint8Array([1, 2, 3]) }); // Older SDKs ignore them.
    spans[span].setStatus({ code: 2, message: 'declined' });
  },
  serve({ count, headers, attributes }) {
    for (let index = 0; index < count; index++) {
      const parent = propagation.extract(ROOT_CONTEXT, { ...headers });
      runInSpan('server', { kind: SpanKind.SERVER, attributes }, parent, () =>
        runInSpan('internal', {}, context.active(), () =>
          runInSpan('client', { kind: SpanKind.CLIENT, attributes }, context.active(), () =>
            propagation.inject(context.active(), {}),
          ),
        ),
      );
    }
  },
  async serve_and_exit(command) {
    await context.with(getContext(spans.probe), () => trigger('flush')); // Afterwards no span or record is in flight.
    operations.serve(command);
    console.log('{}');
    process.exit();
  },
  receive({ name, headers }) {
    const carrier = carriers[name](headers);
    const getter = { get: (_, key) => (name === 'metadata' ? carrier.get(key)[0] : carrier[key])?.toString(), keys: () => [] };
    tracer.startSpan('server', { kind: SpanKind.SERVER }, propagation.extract(ROOT_CONTEXT, carrier, getter)).end();
    return { tracestate: getter.get(carrier, 'tracestate') };
  },
  async trigger({ span, name, trace_id: traceId }) {
    const { code, message, stored } = await context.with(getContext(spans[span]), () => trigger(name, traceId));
    return { code, message, stored: String(stored) };
  },
};

readline.createInterface({ input: process.stdin }).on('line', async (line) => {
  const command = JSON.parse(line);
  console.log(JSON.stringify((await operations[command.op](command)) ?? {}));
});
