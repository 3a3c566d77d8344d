// The plug-in's own tracer, for the spans that no other processor would use. It creates spans of the SDK's class, but copies their
// attributes once instead of three times, and calls neither the sampler nor the other processors.
'use strict';

const { TraceFlags, context: contextApi, isSpanContextValid, trace } = require('@opentelemetry/api');
const { SUPPRESS_TRACING_KEY } = require('./connection');
const { createSpanClass } = require('./direct-span');
const { generateId } = require('./ids');
const { TRACE_STATE_KEY, isCounted } = require('./visits');

/** @import { Attributes, Context, SpanOptions } from '@opentelemetry/api' */
/** @import { tracing as sdk } from '@opentelemetry/sdk-node' */
/** @import { Private, SpanClass } from './direct-span' */

const SAMPLED_ONLY_PROCESSORS = ['BatchSpanProcessor', 'SimpleSpanProcessor'];
/** @type {Record<string, number | undefined>} */
const STATIC_DECISIONS = { AlwaysOnSampler: TraceFlags.SAMPLED, AlwaysOffSampler: TraceFlags.NONE };
const ROOT_INDEX = 4;
const SAMPLED_FLAG = TraceFlags.SAMPLED;

/**
 * Returns the flags of a span by the index 2 * isRemote + isSampled of its parent, or ROOT_INDEX. Undefined leaves it to the SDK.
 * @param {Private} sampler
 * @param {object[]} stockProcessors
 */
function listDecisions(sampler, stockProcessors) {
  const { _localParentNotSampled, _localParentSampled, _remoteParentNotSampled, _remoteParentSampled, _root } = sampler;
  const isParentBased = sampler.constructor.name === 'ParentBasedSampler';
  const samplers = [_localParentNotSampled, _localParentSampled, _remoteParentNotSampled, _remoteParentSampled, _root];
  return samplers.map((part) => {
    const flags = STATIC_DECISIONS[(isParentBased ? part : sampler)?.constructor.name];
    const isUnused = stockProcessors.every(({ constructor }) => flags === TraceFlags.NONE && SAMPLED_ONLY_PROCESSORS.includes(constructor.name));
    return isUnused ? flags : undefined;
  });
}

/**
 * Reports whether `tracer` does nothing for a span that the own tracer omits.
 * @param {Private} tracer
 */
function hasDefaultBehavior(tracer) {
  const hasMetrics = Object.values(tracer._tracerMetrics ?? {}).some(({ constructor }) => !constructor.name.startsWith('Noop'));
  return !hasMetrics && tracer._idGenerator?.constructor.name === 'RandomIdGenerator' && tracer._spanLimits?.attributeValueLengthLimit === Infinity;
}

/** @param {unknown} value */
function isPrimitive(value) {
  return typeof value === 'string' || typeof value === 'number' || typeof value === 'boolean';
}

/**
 * Reports whether an SDK may reject an attribute. SDK 3 counts that as a drop in startSpan, but not in setAttribute.
 * @param {[string, unknown]} entry
 */
function mayBeInvalid([key, value]) {
  if (value === undefined) return false;
  return key === '' || !(isPrimitive(value) || (Array.isArray(value) && value.every(isPrimitive)));
}

/**
 * Returns the number of `attributes`, or Infinity unless the SDK would keep each as it is.
 * @param {Attributes} attributes
 */
function countPlainAttributes(attributes) {
  let count = 0;
  for (const key in attributes) {
    if (key === '' || !isPrimitive(attributes[key])) return Infinity;
    count++;
  }
  return count;
}

/**
 * Replaces startSpan in the present and future tracers of `provider`.
 * @param {Private} provider
 * @param {Private} sampler The service's own.
 * @param {object[]} stockProcessors
 * @param {{onStart(span: any, context: Context): void, onEnd(span: any): void}} processor
 */
function installTracer(provider, sampler, stockProcessors, processor) {
  const decisions = listDecisions(sampler, stockProcessors);
  if (decisions.every((flags) => flags === undefined)) return;
  const allProcessors = provider._activeSpanProcessor._spanProcessors;
  const processorCount = allProcessors.length;
  const spanProcessor = { onEnd: (/** @type {sdk.Span} */ span) => processor.onEnd(span) };
  /** @type {SpanClass | undefined} The SDK does not export its class, so its first span supplies that. */
  let SpanClass;
  let hasSeenSdkSpan = false;

  /** @param {Private} tracer */
  function wrapTracer(tracer) {
    if (Object.hasOwn(tracer, 'startSpan') || !hasDefaultBehavior(tracer)) return;
    const { _sampler: recordingSampler, _spanLimits: spanLimits, instrumentationScope: scope } = tracer;
    const shared = { resource: tracer._resource, scope, spanLimits, spanProcessor };

    /** @type {(name: string, options: SpanOptions, context: Context) => Private} */
    function startSdkSpan(name, options, context) {
      const span = Object.getPrototypeOf(tracer).startSpan.call(tracer, name, options, context);
      if (isCounted(span) && !hasSeenSdkSpan) [SpanClass, hasSeenSdkSpan] = [createSpanClass(span), true];
      return span;
    }

    /** @type {(name: string, options?: SpanOptions, context?: Context) => Private} */
    tracer.startSpan = (name, options = {}, context = contextApi.active()) => {
      const isUnchanged = tracer._sampler === recordingSampler && tracer._spanProcessor._spanProcessors === allProcessors && allProcessors.length === processorCount;
      if (!SpanClass || !isUnchanged || tracer._enabled === false || options.links?.length || context.getValue(SUPPRESS_TRACING_KEY)) {
        return startSdkSpan(name, options, context);
      }
      const parentSpan = options.root ? undefined : trace.getSpan(context);
      let parent = parentSpan?.spanContext();
      if (parentSpan && parent && !isCounted(parentSpan) && !isSpanContextValid(parent)) parent = undefined;
      const traceFlags = decisions[parent ? (parent.isRemote ? 2 : 0) + (parent.traceFlags & SAMPLED_FLAG) : ROOT_INDEX];
      if (traceFlags === undefined) return startSdkSpan(name, options, context);
      const attributes = { ...options.attributes };
      const count = countPlainAttributes(attributes);
      if (count === Infinity && Object.entries(attributes).some(mayBeInvalid)) return startSdkSpan(name, options, context);

      const traceState = parent?.traceState?.unset(TRACE_STATE_KEY);
      const spanContext = { traceId: parent?.traceId ?? generateId(32), spanId: generateId(), traceFlags, traceState };
      const { kind = 0, startTime } = options;
      const span = new SpanClass(shared, spanContext, parent, name, kind, startTime);
      if (count <= spanLimits.attributeCountLimit && count < Infinity) {
        span.attributes = attributes;
        span._attributesCount = count;
      } else {
        span.attributes = {};
        for (const [key, value] of Object.entries(attributes)) span.setAttribute(key, Array.isArray(value) ? [...value] : value);
      }
      processor.onStart(span, context);
      return span;
    };
  }

  for (const tracer of provider._tracers.values()) wrapTracer(tracer);
  const getTracer = provider.getTracer.bind(provider);
  provider.getTracer = (/** @type {unknown[]} */ ...parameters) => {
    const tracer = getTracer(...parameters);
    wrapTracer(tracer);
    return tracer;
  };
}

exports.installTracer = installTracer;
