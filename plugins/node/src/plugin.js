// Attaches the plug-in to a NodeSDK. The auto-instrumentation has no extension point, so the SDK builds its own pipeline
// and this module then edits its private fields.
'use strict';

const { AgentClient } = require('./agent');
const { wrapExporter } = require('./duplicates');
const { Exporter } = require('./exporter');
const { observeRequestErrors } = require('./failures');
const { BreadcrumbPropagator } = require('./propagator');
const { createRecordingSampler } = require('./sampler');
const { installTracer } = require('./tracer');
const { VisitProcessor } = require('./visits');

/** @import { NodeSDK, tracing } from '@opentelemetry/sdk-node' */

// Marks a provider or propagator for every copy of this package in the process.
const ATTACHED_KEY = Symbol.for('retrace.attached');
const IDLE_PROCESSOR = { onStart() {}, onEnd() {}, async forceFlush() {}, async shutdown() {} };

/** @param {string} name */
const readVariable = (name) => process.env[name]?.trim() || undefined;

/** @param {NodeSDK} sdk */
function hasConfiguredProcessors(sdk) {
  const { spanProcessors, spanProcessor, traceExporter } = sdk['_configuration'];
  return Boolean(spanProcessors ?? spanProcessor ?? traceExporter);
}

/**
 * Gives `sdk` a processor that does nothing if it has none, because it would create no tracer provider.
 * @param {NodeSDK} sdk
 */
function ensureProvider(sdk) {
  const options = sdk['_configuration'];
  const isEmpty = hasConfiguredProcessors(sdk) ? options.spanProcessors?.length === 0 : /^none\s*(,|$)/.test(readVariable('OTEL_TRACES_EXPORTER') ?? '');
  if (!isEmpty) return;
  const spanProcessors = [IDLE_PROCESSOR];
  sdk['_configuration'] = { ...options, spanProcessors };
  Reflect.set(sdk, '_tracerProviderConfig', { ...options, spanProcessors }); // Older versions read this copy.
}

/**
 * Makes the OTLP exporter of the OTEL_* variables discard its spans while it would send `agent` uncounted copies.
 * @param {tracing.SpanExporter} exporter
 * @param {AgentClient} agent
 */
function filterDuplicates(exporter, agent) {
  const readOption = (/** @type {string} */ name) => readVariable(`OTEL_EXPORTER_OTLP_TRACES_${name}`) ?? readVariable(`OTEL_EXPORTER_OTLP_${name}`);
  const isGrpc = readOption('PROTOCOL') === 'grpc';
  wrapExporter(exporter, readOption('ENDPOINT') ?? (isGrpc ? 'localhost:4317' : 'localhost:4318'), isGrpc, agent);
}

/**
 * @param {NodeSDK} sdk A started one.
 * @param {import('./agent').Config} config
 */
function attachPlugin(sdk, config) {
  const provider = sdk['_tracerProvider'];
  const tracerOptions = provider?._tracerOptions ?? provider?._config;
  const stockProcessors = provider?._activeSpanProcessor?._spanProcessors;
  const globals = Reflect.get(globalThis, Symbol.for('opentelemetry.js.api.1'));
  if (!tracerOptions?.sampler || !stockProcessors || !globals) throw new Error('the SDK has registered no known tracer provider');
  if (provider[ATTACHED_KEY]) return;
  provider[ATTACHED_KEY] = true;

  const agent = new AgentClient(config);
  const exporter = new Exporter(agent, config, provider._resource ?? tracerOptions.resource ?? sdk['_resource']);
  const processor = new VisitProcessor(exporter);
  for (const { _exporter: stockExporter } of hasConfiguredProcessors(sdk) ? [] : stockProcessors) {
    if (stockExporter?.constructor.name === 'OTLPTraceExporter') filterDuplicates(stockExporter, agent);
  }
  const { sampler } = tracerOptions;
  tracerOptions.sampler = createRecordingSampler(sampler);
  for (const tracer of provider._tracers.values()) tracer._sampler = tracerOptions.sampler;
  const wrapPropagator = () => {
    if (!globals.propagation || globals.propagation[ATTACHED_KEY]) return;
    globals.propagation = new BreadcrumbPropagator(globals.propagation, processor, agent);
    globals.propagation[ATTACHED_KEY] = true;
  };
  wrapPropagator();
  observeRequestErrors();
  // The API has no hook for a service that replaces the global propagator.
  provider._activeSpanProcessor._spanProcessors = [...stockProcessors, processor, { ...IDLE_PROCESSOR, onStart: wrapPropagator }];
  installTracer(provider, sampler, stockProcessors.filter((/** @type {object} */ stock) => stock !== IDLE_PROCESSOR), {
    onStart(span, context) {
      processor.onStart(span, context);
      wrapPropagator();
    },
    onEnd: (span) => processor.onEnd(span),
  });
  Reflect.set(globalThis, Symbol.for('retrace.exporter'), exporter);
  process.once('beforeExit', () => void exporter.flushBeforeExit());
  process.once('exit', () => exporter.flushAtExit());
}

exports.attachPlugin = attachPlugin;
exports.ensureProvider = ensureProvider;
