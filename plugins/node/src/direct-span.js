// A span of the SDK's class with a cheaper constructor and clock. All its other methods are the SDK's.
'use strict';

const { performance } = require('node:perf_hooks');

/** @typedef {Record<string, any>} Private An object of the SDK with its private fields. */
/**
 * @typedef {object} TracerFields What all spans of a tracer share.
 * @property {object} resource
 * @property {object} scope
 * @property {Private} spanLimits
 * @property {object} spanProcessor
 */
/** @typedef {new (shared: TracerFields, spanContext: object, parent: object | undefined, name: string, kind: number, startTime: unknown) => Private} SpanClass */

const { timeOrigin } = performance;

/**
 * Is the SDK's addHrTimes and millisToHrTime, with no floating-point remainder, which is slow.
 * @param {number} seconds
 * @param {number} nanoseconds
 * @param {number} addedMs
 */
function addMilliseconds(seconds, nanoseconds, addedMs) {
  const sum = nanoseconds + Math.round(addedMs * 1e6);
  const carry = Math.floor(sum / 1e9);
  return [seconds + carry, (sum - carry * 1e9) | 0];
}

/**
 * Returns undefined if `sdkSpan`, a span that has just started, has a field that the class would not set.
 * @param {Private} sdkSpan
 * @returns {SpanClass | undefined}
 */
function createSpanClass(sdkSpan) {
  const sdkPrototype = Object.getPrototypeOf(sdkSpan);

  /** @type {(this: Private, ...parameters: ConstructorParameters<SpanClass>) => void} */
  function SpanImpl(shared, spanContext, parent, name, kind, startTime) {
    const nowMs = Date.now();
    const monotonicMs = performance.now();
    this._spanContext = spanContext;
    this.kind = kind;
    this.parentSpanContext = parent;
    this.attributes = undefined; // The caller sets it.
    this.links = [];
    this.events = [];
    this.resource = shared.resource;
    this.instrumentationScope = shared.scope;
    this._droppedAttributesCount = this._droppedEventsCount = this._droppedLinksCount = this._attributesCount = 0;
    this.name = name;
    this.status = { code: 0 };
    this.endTime = [0, 0];
    this._ended = false;
    this._duration = [-1, -1];
    this._spanProcessor = shared.spanProcessor;
    this._spanLimits = shared.spanLimits;
    this._attributeValueLengthLimit = shared.spanLimits.attributeValueLengthLimit;
    this._recordEndMetrics = undefined;
    this._performanceStartTime = monotonicMs;
    this._performanceOffset = nowMs - (monotonicMs + timeOrigin);
    this._startTimeProvided = startTime !== undefined && startTime !== null;
    const seconds = Math.floor(nowMs / 1000);
    this.startTime = this._startTimeProvided ? this._getTime(startTime) : addMilliseconds(seconds, 0, nowMs - seconds * 1000);
  }

  SpanImpl.prototype = Object.create(sdkPrototype);
  /** @type {(this: Private, time: unknown) => number[]} */
  SpanImpl.prototype._getTime = function getTime(time) {
    if (time !== undefined || this._startTimeProvided) return sdkPrototype._getTime.call(this, time);
    return addMilliseconds(this.startTime[0], this.startTime[1], performance.now() - this._performanceStartTime);
  };

  const SpanClass = /** @type {SpanClass} */ (/** @type {unknown} */ (SpanImpl));
  const sample = new SpanClass({ resource: {}, scope: {}, spanLimits: {}, spanProcessor: {} }, {}, undefined, '', 0, undefined);
  const isKnown = (/** @type {string} */ field) => field in sample;
  return Object.keys(sdkSpan).every(isKnown) ? SpanClass : undefined;
}

exports.createSpanClass = createSpanClass;
