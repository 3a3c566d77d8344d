// Ends a span within an open one, and then blocks until it is terminated.
'use strict';

const { parentPort, workerData } = require('node:worker_threads');
const { ROOT_CONTEXT, trace } = require('@opentelemetry/api');

function renderAndBlock() {
  const tracer = trace.getTracer('worker');
  tracer.startSpan('render', {}, trace.setSpan(ROOT_CONTEXT, tracer.startSpan('job'))).end();
  parentPort.postMessage('result');
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
}

if (workerData === 'after_trigger') {
  trace.getTracer('worker').startSpan('first').end(); // The trigger waits until it is in the queue.
  void require('@dalmora-pay/retrace-otel').trigger('slow', '1'.repeat(32)).then(renderAndBlock);
} else {
  renderAndBlock();
}
