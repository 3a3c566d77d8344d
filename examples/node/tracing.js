// Sets up the stock OpenTelemetry SDK to export every span to the local Retrace agent. Load it before node:http.
'use strict';

const os = require('node:os');
const { createTraceState, trace } = require('@opentelemetry/api');
const { CompositePropagator, W3CBaggagePropagator, W3CTraceContextPropagator } = require('@opentelemetry/core');
const { OTLPTraceExporter } = require('@opentelemetry/exporter-trace-otlp-http');
const { registerInstrumentations } = require('@opentelemetry/instrumentation');
const { HttpInstrumentation } = require('@opentelemetry/instrumentation-http');
const { defaultResource, detectResources, envDetector } = require('@opentelemetry/resources');
const { AlwaysOnSampler, BatchSpanProcessor, NodeTracerProvider } = require('@opentelemetry/sdk-trace-node');

// The agent's --host, which has the same default.
const hostName = process.env.RETRACE_HOST ?? os.hostname();

// Optional. It names this host in each outbound request, so Retrace finds the caller before a broadcast does.
class BreadcrumbPropagator extends W3CTraceContextPropagator {
  inject(context, carrier, setter) {
    const spanContext = trace.getSpanContext(context);
    if (!spanContext) return;
    const traceState = (spanContext.traceState ?? createTraceState()).set('retrace', hostName);
    super.inject(trace.setSpanContext(context, { ...spanContext, traceState }), carrier, setter);
  }
}

new NodeTracerProvider({
  resource: defaultResource().merge(detectResources({ detectors: [envDetector] })),
  sampler: new AlwaysOnSampler(),
  spanProcessors: [new BatchSpanProcessor(new OTLPTraceExporter())],
}).register({
  propagator: new CompositePropagator({ propagators: [new BreadcrumbPropagator(), new W3CBaggagePropagator()] }),
});
registerInstrumentations({ instrumentations: [new HttpInstrumentation()] });
