// Shuts the SDK down at its start, as on SIGTERM, and then ends a span for each line of its input.
'use strict';

require('@dalmora-pay/retrace-otel/register');
const { createInterface } = require('node:readline');
const { NodeSDK } = require('@opentelemetry/sdk-node');

const sdk = new NodeSDK({ resourceDetectors: [], spanProcessors: [] });
sdk.start();
const tracer = require('@opentelemetry/api').trace.getTracer('job');
tracer.startSpan('before').end();
void sdk.shutdown();
createInterface(process.stdin).on('line', () => {
  tracer.startSpan('after').end();
  process.stdout.write('{}\n');
});
