// The load of span_benchmark_test.go.
'use strict';

const { randomUUID } = require('node:crypto');
const { setTimeout: sleep } = require('node:timers/promises');
const { SpanKind } = require('@opentelemetry/api');

const SPANS_PER_VISIT = 10;
const TICK_MS = 5;
const MAX_SPANS_PER_TICK = 500; // A stock exporter needs the event loop.
const PAYMENT_IDS = Array.from({ length: 1024 }, () => Buffer.from(randomUUID()).toString());

const buildAttributes = (index) => ({
  'http.request.method': 'POST',
  'url.path': '/api/v1/payments/authorize',
  'server.address': 'ledger.payments.internal',
  'user_agent.original': 'dalmora-checkout/4.12.0 (linux; amd64)',
  'payment.id': PAYMENT_IDS[index % PAYMENT_IDS.length],
  'http.response.status_code': 200,
  'payment.amount': index,
  'payment.retry': false,
});

function recordVisit(tracer, index) {
  tracer.startActiveSpan('POST /api/v1/payments', { kind: SpanKind.SERVER, attributes: buildAttributes(index) }, (root) => {
    for (let child = 1; child < SPANS_PER_VISIT; child++) tracer.startSpan('authorize payment', { attributes: buildAttributes(index + child) }).end();
    root.end();
  });
}

async function generateSpans(tracer, count, ratePerSecond) {
  const startTime = performance.now();
  for (let index = 0; index < count; await sleep(TICK_MS)) {
    const dueCount = Math.min(((performance.now() - startTime) / 1000) * ratePerSecond, index + MAX_SPANS_PER_TICK, count);
    for (; index < dueCount; index += SPANS_PER_VISIT) recordVisit(tracer, index);
  }
}

exports.generateSpans = generateSpans;
