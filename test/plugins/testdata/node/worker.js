// Ends a span, and then blocks, so that it is terminated before any export.
'use strict';

require('@opentelemetry/api').trace.getTracer('worker').startSpan('render').end();
require('node:worker_threads').parentPort.postMessage('result');
Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
