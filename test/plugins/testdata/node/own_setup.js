// Sets up an SDK with an asynchronous resource attribute and no exporter, and ends a span at once.
'use strict';

require('@dalmora-pay/retrace-otel/register');
const { setTimeout: sleep } = require('node:timers/promises');
const { NodeSDK } = require('@opentelemetry/sdk-node');

const detector = { detect: () => ({ attributes: { 'host.rack': sleep(10, 'rack-7') } }) };
new NodeSDK({ resourceDetectors: [detector], spanProcessors: [] }).start();
require('@opentelemetry/api').trace.getTracer('job').startSpan('job').end();
process.stdin.resume();
