'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { trace } = require('@opentelemetry/api');

/**
 * Sleeps for the milliseconds in this service's parameter SERVICE_delay_ms.
 * @param {URLSearchParams} query
 */
async function applyDelay(query) {
  const delayMs = Number(query.get(`${process.env.OTEL_SERVICE_NAME}_delay_ms`));
  if (!delayMs) return;
  console.log('delaying', trace.getActiveSpan()?.spanContext().traceId);
  await sleep(delayMs);
}

module.exports = { applyDelay };
