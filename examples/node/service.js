// An HTTP service on the stock OpenTelemetry SDK. It forwards each request to the next service, if there is one.
// A request for /fail fails, and every service that sees the failure triggers its trace.
'use strict';

require('./tracing');

const http = require('node:http');
const { once } = require('node:events');
const { parseArgs } = require('node:util');
const { trace } = require('@opentelemetry/api');

const agentUrl = process.env.OTEL_EXPORTER_OTLP_ENDPOINT ?? 'http://127.0.0.1:4318';
const { values: flags } = parseArgs({
  options: { listen: { type: 'string', default: '127.0.0.1:8081' }, next: { type: 'string' } },
});

// fetch is not instrumented here, so the trigger adds no span to the trace.
async function triggerTrace(traceId, name) {
  const response = await fetch(new URL('/api/v1/triggers', agentUrl), {
    method: 'POST',
    headers: { 'Content-Type': 'application/json' },
    body: JSON.stringify({ trace_id: traceId, name }),
  });
  const body = await response.text();
  if (response.status !== 202) throw new Error(`trigger for trace ${traceId}: status ${response.status}: ${body}`);
}

async function processPayment(path) {
  if (!flags.next) {
    if (path === '/fail') throw new Error('card declined');
    return;
  }
  const [response] = await once(http.get(flags.next, { path }), 'response');
  response.resume();
  if (response.statusCode !== 200) throw new Error(`GET ${flags.next}${path}: status ${response.statusCode}`);
}

const server = http.createServer(async (request, response) => {
  const span = trace.getActiveSpan();
  const { traceId } = span.spanContext();
  try {
    await processPayment(request.url);
  } catch (error) {
    span.recordException(error);
    triggerTrace(traceId, 'payment_failed').catch(console.error);
    response.statusCode = 502;
  }
  response.end(`${traceId}\n`);
});

const [host, port] = flags.listen.split(':');
server.listen(Number(port), host, () => console.log(`listening on http://${host}:${server.address().port}`));
