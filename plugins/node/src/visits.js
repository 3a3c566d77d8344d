// Groups spans into visits and writes the records of docs/formats/counted-visits.md.
'use strict';

const { isSpanContextValid, trace } = require('@opentelemetry/api');
const { addPeerAddress } = require('./failures');
const { generateId } = require('./ids');

/** @import { Context, Link, SpanContext } from '@opentelemetry/api' */
/** @import { tracing as sdk } from '@opentelemetry/sdk-node' */

/**
 * @typedef {object} Visit
 * @property {string} traceId
 * @property {string} fields TRACE VISIT PARENT KIND
 * @property {string} breadcrumb With a leading space, or empty.
 * @property {number} openCount
 * @property {number} spanCount
 * @property {number} callCount
 */

/**
 * @typedef {object} SpanState
 * @property {Visit} visit
 * @property {number} kind
 * @property {SpanState | undefined} ancestor The nearest one in the visit that is not internal.
 * @property {string} callId Of the latest injection.
 * @property {string} spanId
 * @property {boolean} isOpen
 * @property {boolean} isCovered
 * @property {boolean} isOverwritten A descendant has overwritten the injection of callId.
 * @property {readonly Link[]} initialLinks Before the SDK's limit, until the span ends.
 */

const TRACE_STATE_KEY = 'retrace';
const [INTERNAL, SERVER, CLIENT, PRODUCER, CONSUMER] = [1, 2, 3, 4, 5]; // OTLP span kinds, which are the API's plus 1.
const BREADCRUMB = Symbol('retrace.breadcrumb');
const STATE = Symbol('retrace.state');
/** @type {readonly Link[]} */
const NO_LINKS = [];
const MAX_ADDED_LINK_COUNT = 10_000;

let sampledLinks = NO_LINKS;

/** @typedef {{spanContext(): SpanContext, [STATE]?: SpanState}} TrackedSpan */
/** @typedef {SpanContext & {[BREADCRUMB]?: string}} RemoteContext */

/**
 * Returns a breadcrumb that needs no token. Its visit is unlinked, and is the callee of the call `callId`.
 * @param {string} spanId
 * @param {string} callId
 */
function formatBreadcrumbWithoutHost(spanId, callId) {
  return `1:${spanId}:${callId}:0000000000000000`;
}

/**
 * Reports whether a VisitProcessor has seen the start of `span`, and so sends it to the agent.
 * @param {TrackedSpan} span
 */
function isCounted(span) {
  return span[STATE] !== undefined;
}

/**
 * Passes the links of the next span from the sampler, which gets all of them, to onStart.
 * @param {Link[] | undefined} links
 */
function setSampledLinks(links) {
  sampledLinks = links?.length ? links : NO_LINKS;
}

/** @param {RemoteContext} context */
function getBreadcrumb(context) {
  const value = context[BREADCRUMB] ?? context.traceState?.get?.(TRACE_STATE_KEY);
  return value ? ` ${value}` : '';
}

/**
 * Reports whether an injection replaces the latest one of the client span `state`.
 * @param {string | undefined} previousHeaders
 * @param {SpanState} state
 */
function overwritesCall(previousHeaders, { callId, spanId }) {
  if (callId === '' || previousHeaders === undefined) return callId !== '';
  const prefix = `=2:${spanId}:`; // The breadcrumb tells the latest injection from an earlier one.
  return previousHeaders.includes(previousHeaders.includes(prefix) ? prefix + callId : spanId);
}

/**
 * Makes `span.addLink`, which `addLinks` calls, also append to `state.initialLinks`, which the SDK's limit does not apply to.
 * @param {sdk.Span} span
 * @param {SpanState} state
 */
function trackAddedLinks(span, state) {
  const links = [...state.initialLinks];
  const maxCount = links.length + MAX_ADDED_LINK_COUNT;
  const addLink = span.addLink.bind(span);
  state.initialLinks = links;
  span.addLink = (link) => {
    if (link && state.isOpen && links.length < maxCount) links.push({ context: link.context });
    return addLink(link);
  };
}

class VisitProcessor {
  #exporter;
  #recorder;

  /** @param {import('./exporter').Exporter} exporter */
  constructor(exporter) {
    this.#exporter = exporter;
    this.#recorder = exporter.recorder;
  }

  /**
   * @param {sdk.Span & TrackedSpan} span
   * @param {Context} parentContext
   */
  onStart(span, parentContext) {
    const kind = span.kind + 1;
    /** @type {TrackedSpan | undefined} */
    const parent = span.parentSpanContext && trace.getSpan(parentContext);
    const parentState = parent?.[STATE];
    const { traceId, spanId } = span.spanContext();
    let visit, ancestor;
    if (parentState?.visit.openCount) {
      visit = parentState.visit;
      ancestor = parentState.kind === INTERNAL ? parentState.ancestor : parentState;
      if (ancestor?.isOpen && kind !== INTERNAL) ancestor.isCovered = true;
    } else {
      visit = this.#startVisit(traceId, spanId, parent, kind);
    }
    visit.openCount++;
    if (kind !== INTERNAL && parentState?.kind === PRODUCER && !parentState.isOpen && !parentState.isCovered) {
      parentState.isCovered = true; // Its context never left the process, so this span is its callee.
      this.#acknowledgeCall({ traceId, spanId: parentState.spanId }, '');
    }
    span[STATE] = { visit, kind, ancestor, spanId, callId: '', isOpen: true, isCovered: false, isOverwritten: false, initialLinks: sampledLinks };
    sampledLinks = NO_LINKS;
    if (kind === CONSUMER) trackAddedLinks(span, span[STATE]);
  }

  /** @param {sdk.ReadableSpan & TrackedSpan} span */
  onEnd(span) {
    const state = span[STATE];
    if (!state) return; // It started before the plug-in.
    const { visit, kind } = state;
    const links = span.droppedLinksCount ? new Map([...state.initialLinks, ...span.links].map((link) => [link.context, link])).values() : span.links;
    for (const link of links) this.#recordLink(link.context, kind);
    state.initialLinks = NO_LINKS;
    if (kind === CLIENT) addPeerAddress(span);
    this.#recorder.addSpan(span);
    state.isOpen = false;
    if (kind !== INTERNAL) state.ancestor = undefined; // A chain of jobs would keep every earlier state alive.
    if (!state.isCovered && (kind === CLIENT || kind === PRODUCER)) {
      visit.callCount++;
      this.#writeCall(visit, kind === PRODUCER ? state.spanId : generateId(), state.spanId, kind);
    }
    visit.spanCount++;
    if (--visit.openCount === 0) this.#endVisit(visit);
  }

  /**
   * Records that `span` is injected.
   * @param {TrackedSpan} span
   * @param {string | undefined} previousHeaders The trace context in the carrier, or undefined if it cannot be read.
   * @param {string} token Empty if the agent has none.
   * @returns {{callId: string, kind: number}}
   */
  recordCall(span, previousHeaders, token) {
    const state = span[STATE];
    const kind = state?.kind ?? INTERNAL;
    const { traceId, spanId } = span.spanContext();
    if (state?.visit.openCount) {
      const callId = this.#assignCallId(state, previousHeaders, token);
      this.#writeCall(state.visit, callId, spanId, kind);
      return { callId, kind };
    }
    const visit = this.#startVisit(traceId, generateId(), span, kind);
    const callId = generateId();
    visit.callCount = 1;
    this.#writeCall(visit, callId, spanId, kind);
    this.#endVisit(visit);
    return { callId, kind };
  }

  async forceFlush() {
    await this.#exporter.flush();
  }

  /** Flushes only: requests that are still running must be able to end their visits. */
  shutdown() {
    return this.#exporter.flushBeforeExit();
  }

  /**
   * @param {SpanState} state
   * @param {string | undefined} previousHeaders
   * @param {string} token
   */
  #assignCallId(state, previousHeaders, token) {
    const { ancestor } = state;
    let callId = ''; // A further injection of one span may be a request to another server, also with the same carrier.
    state.isCovered = true;
    if (ancestor) {
      ancestor.isCovered = true;
      const canReuse = !state.callId && ancestor.isOpen && !ancestor.isOverwritten;
      if (canReuse && state.kind === CLIENT && ancestor.kind === CLIENT && overwritesCall(previousHeaders, ancestor)) {
        ancestor.isOverwritten = true;
        // A callee of the earlier call must not stand for this one.
        const breadcrumb = ` 2:${ancestor.spanId}:${ancestor.callId}:${token}`;
        if (token && previousHeaders !== undefined) this.#writeEmptyVisit(state.visit.traceId, ancestor.spanId, SERVER, breadcrumb);
        else callId = ancestor.callId;
      }
    }
    if (!callId) {
      callId = generateId();
      state.visit.callCount++;
    }
    state.callId = callId;
    state.isOverwritten = false;
    return callId;
  }

  /**
   * @param {SpanContext | undefined} link
   * @param {number} kind
   */
  #recordLink(link, kind) {
    if (!link || !isSpanContextValid(link)) return;
    const breadcrumb = getBreadcrumb(link);
    if (breadcrumb || kind === CONSUMER) this.#acknowledgeCall(link, breadcrumb);
  }

  /**
   * @param {Omit<SpanContext, 'traceFlags'>} caller
   * @param {string} breadcrumb
   */
  #acknowledgeCall({ traceId, spanId, isRemote }, breadcrumb) {
    // A context that no propagator extracted is the callee of no injection.
    if (!breadcrumb && !isRemote) breadcrumb = ` ${formatBreadcrumbWithoutHost(spanId, spanId)}`;
    this.#writeEmptyVisit(traceId, spanId, CONSUMER, breadcrumb);
  }

  /**
   * @param {string} traceId
   * @param {string} parentId
   * @param {number} kind
   * @param {string} breadcrumb
   */
  #writeEmptyVisit(traceId, parentId, kind, breadcrumb) {
    this.#recorder.addLine(`E ${traceId} ${generateId()} ${parentId} ${kind} 0 0${breadcrumb}`, true);
  }

  /**
   * @param {string} traceId
   * @param {string} visitId
   * @param {TrackedSpan | undefined} parent
   * @param {number} kind
   * @returns {Visit}
   */
  #startVisit(traceId, visitId, parent, kind) {
    let parentId = parent ? 'local' : 'root';
    let breadcrumb = '';
    if (parent && !parent[STATE]) {
      parentId = parent.spanContext().spanId;
      breadcrumb = getBreadcrumb(parent.spanContext());
    }
    const fields = `${traceId} ${visitId} ${parentId} ${kind}`;
    this.#recorder.addLine(`S ${fields}${breadcrumb}`, true);
    return { traceId, fields, breadcrumb, openCount: 0, spanCount: 0, callCount: 0 };
  }

  /**
   * @param {Visit} visit
   * @param {string} callId
   * @param {string} spanId
   * @param {number} kind
   */
  #writeCall(visit, callId, spanId, kind) {
    this.#recorder.addLine(`C ${visit.traceId} ${callId} ${spanId} ${kind}`);
  }

  /** @param {Visit} visit */
  #endVisit(visit) {
    this.#recorder.addLine(`E ${visit.fields} ${visit.spanCount} ${visit.callCount}${visit.breadcrumb}`);
  }
}

exports.BREADCRUMB = BREADCRUMB;
exports.CLIENT = CLIENT;
exports.TRACE_STATE_KEY = TRACE_STATE_KEY;
exports.VisitProcessor = VisitProcessor;
exports.formatBreadcrumbWithoutHost = formatBreadcrumbWithoutHost;
exports.setSampledLinks = setSampledLinks;
exports.isCounted = isCounted;
