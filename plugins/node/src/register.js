// The entry point for --require. It must load before the NodeSDK starts.
//
// The official auto-instrumentation has no extension point, so this module wraps NodeSDK.start, edits the SDK's
// private configuration and calls its internal readers of OTEL_* variables. package.json pins the SDK's version.
'use strict';

const { NodeSDK, core, tracing } = require('@opentelemetry/sdk-node');
const { createBatchSpanProcessorFromEnv, createSamplerFromEnv } = require('@opentelemetry/sdk-node/build/src/create-from-env');
const { getPropagatorFromEnv, getSpanProcessorsFromEnv } = require('@opentelemetry/sdk-node/build/src/utils');
const { AgentClient, readConfig } = require('./agent');
const { Exporter } = require('./exporter');
const { BreadcrumbPropagator } = require('./propagator');
const { createRecordingSampler } = require('./sampler');
const { VisitProcessor } = require('./visits');

/** @typedef {Partial<import('@opentelemetry/sdk-node').NodeSDKConfiguration>} SdkOptions */

const EXPORTER_KEY = Symbol.for('retrace.exporter');
const START_TIMEOUT_MS = 10_000;

/**
 * Returns the processors that the SDK would use, except for an OTLP exporter from the environment that would send
 * `agent` a second, uncounted copy of every span.
 * @param {SdkOptions} options
 * @param {import('./agent').AgentClient} agent
 */
function createStockProcessors(options, agent) {
  if (options.spanProcessors) return options.spanProcessors;
  if (options.spanProcessor) return [options.spanProcessor];
  if (options.traceExporter) return [createBatchSpanProcessorFromEnv(options.traceExporter)];
  const endpoint =
    core.getStringFromEnv('OTEL_EXPORTER_OTLP_TRACES_ENDPOINT') ?? core.getStringFromEnv('OTEL_EXPORTER_OTLP_ENDPOINT');
  if (!agent.hasEndpoint(endpoint?.trim() ?? 'localhost:4318')) return getSpanProcessorsFromEnv(undefined);
  const environment = process.env;
  const names = core.getStringListFromEnv('OTEL_TRACES_EXPORTER')?.filter((name) => name !== 'otlp') ?? [];
  process.env = { ...environment, OTEL_TRACES_EXPORTER: names.join(',') };
  try {
    return names.length > 0 ? getSpanProcessorsFromEnv(undefined) : [];
  } finally {
    process.env = environment;
  }
}

/**
 * Returns the propagator that the SDK would use, or null if propagation is turned off.
 * @param {SdkOptions} options
 */
function createStockPropagator({ textMapPropagator = getPropagatorFromEnv() }) {
  if (textMapPropagator !== undefined) return textMapPropagator;
  return new core.CompositePropagator({ propagators: [new core.W3CTraceContextPropagator(), new core.W3CBaggagePropagator()] });
}

/**
 * @param {SdkOptions} options
 * @returns {SdkOptions}
 */
function addPlugin(options) {
  const config = readConfig(process.env);
  const agent = new AgentClient(config);
  const exporter = new Exporter(agent, config.maxQueueSize);
  const processor = new VisitProcessor(exporter);
  const propagator = createStockPropagator(options);
  const sampler = options.sampler ?? createSamplerFromEnv() ?? new tracing.ParentBasedSampler({ root: new tracing.AlwaysOnSampler() });
  Reflect.set(globalThis, EXPORTER_KEY, exporter);
  process.once('beforeExit', () => void exporter.flushBeforeExit());
  return {
    ...options,
    sampler: createRecordingSampler(sampler),
    spanProcessors: [...createStockProcessors(options, agent), processor],
    textMapPropagator: propagator && new BreadcrumbPropagator(propagator, processor, exporter.settings),
  };
}

const { start } = NodeSDK.prototype;
NodeSDK.prototype.start = function startWithPlugin() {
  clearTimeout(startTimer);
  try {
    if (!this['_disabled']) this['_configuration'] = addPlugin(this['_configuration']);
  } catch (error) {
    process.emitWarning(`Retrace is disabled: ${error}`);
  }
  start.call(this);
};

const startTimer = setTimeout(() => {
  process.emitWarning(
    'Retrace is disabled: no NodeSDK has started. Load the plug-in before the auto-instrumentation, ' +
      'and check that both resolve the same copy of @opentelemetry/sdk-node.',
  );
}, START_TIMEOUT_MS).unref();
