// Sends the breadcrumb in the tracestate header, beside the headers of the service's own propagators.
'use strict';

const { TraceFlags, isSpanContextValid, trace } = require('@opentelemetry/api');
const { SUPPRESS_TRACING_KEY } = require('./connection');
const { BREADCRUMB, CLIENT, TRACE_STATE_KEY, formatBreadcrumbWithoutHost } = require('./visits');

/** @import { Attributes, Context, Span, TextMapGetter, TextMapPropagator, TextMapSetter } from '@opentelemetry/api' */

// A receiver may drop members of a header above these limits of W3C Trace Context.
const MAX_MEMBER_COUNT = 32;
const MAX_HEADER_LENGTH = 512;
const UNSAMPLED_SUFFIX = ':u';
const KEPT_SUFFIX = ':k';
const MEMBER_PATTERN = new RegExp(`(?:^|,)\\s*${TRACE_STATE_KEY}=[^,]*`, 'g');
const VALUE_PATTERN = new RegExp(`(?:^|,)\\s*${TRACE_STATE_KEY}=([!-+\\--~]{1,256})`);
const CALLER_SPAN_PATTERN = /^2:(?!0{16})([0-9a-f]{16}):/;

/**
 * A proxy may replace the parent of an unsampled request by a span that it does not record.
 * @param {import('@opentelemetry/api').SpanContext} parent
 * @param {string} breadcrumb
 */
function findRecordedParentID(parent, breadcrumb) {
  if (parent.traceFlags & TraceFlags.SAMPLED) return parent.spanId;
  return CALLER_SPAN_PATTERN.exec(breadcrumb)?.[1] ?? parent.spanId;
}

/** @param {string} header */
function removeMember(header) {
  return header && header.replace(MEMBER_PATTERN, '').replace(/^,/, '');
}

/**
 * Edits plain headers or gRPC metadata, so that a service that forwards them sends no breadcrumb.
 * @param {Record<string, unknown> | undefined} carrier
 * @param {string} header
 */
function replaceTraceState(carrier, header) {
  try {
    if (typeof carrier?.tracestate === 'string') carrier.tracestate = header;
    else if (Buffer.isBuffer(carrier?.tracestate)) carrier.tracestate = Buffer.from(header);
    else if (typeof carrier?.set === 'function') carrier.set('tracestate', header);
  } catch {
    // The carrier is read-only.
  }
}

/**
 * Returns a header of plain headers or gRPC metadata, or undefined for a carrier that only its setter knows.
 * @param {Record<string, unknown> | undefined} carrier
 * @param {string} name
 */
function readOutboundHeader(carrier, name) {
  try {
    if (carrier?.[name] !== undefined) return String(carrier[name]);
    if (typeof carrier?.get === 'function' && typeof carrier.set === 'function') return String(carrier.get(name) ?? '');
    return [Object.prototype, null].includes(Object.getPrototypeOf(carrier)) ? '' : undefined;
  } catch {
    return undefined;
  }
}

/**
 * @param {RegExp} pattern
 * @param {Span & {attributes?: Attributes}} span
 */
function matchAddress(pattern, { attributes = {} }) {
  const host = String(attributes['server.address'] ?? attributes['net.peer.name'] ?? '').toLowerCase();
  const port = attributes['server.port'] ?? attributes['net.peer.port'];
  return host !== '' && (pattern.test(host) || pattern.test(`${host}:${port}`));
}

class BreadcrumbPropagator {
  #delegate;
  #processor;
  #agent;

  /**
   * @param {TextMapPropagator} delegate
   * @param {import('./visits').VisitProcessor} processor
   * @param {import('./agent').AgentClient} agent
   */
  constructor(delegate, processor, agent) {
    this.#delegate = delegate;
    this.#processor = processor;
    this.#agent = agent;
  }

  fields() {
    return [...new Set([...this.#delegate.fields(), 'tracestate'])];
  }

  /**
   * @param {Context} context
   * @param {Record<string, unknown> | undefined} carrier
   * @param {TextMapSetter} setter
   */
  inject(context, carrier, setter) {
    const [previousParent, previousState] = [readOutboundHeader(carrier, 'traceparent'), readOutboundHeader(carrier, 'tracestate')];
    const previousHeaders = previousParent === undefined ? previousState : `${previousParent} ${previousState}`;
    let header = ''; // Some setters append, so each header is set only once.
    this.#delegate.inject(context, carrier, {
      set(_, key, value) {
        if (key === 'tracestate') header = removeMember(value);
        else setter.set(carrier, key, value);
      },
    });
    const span = trace.getSpan(context);
    if (span && !context.getValue(SUPPRESS_TRACING_KEY) && isSpanContextValid(span.spanContext())) {
      const { spanId } = span.spanContext();
      const { token, externalAddresses } = this.#agent;
      const { callId, kind } = this.#processor.recordCall(span, previousHeaders, token);
      // With no token, the call of a client span is matched by its span alone.
      if ((token || kind !== CLIENT) && !(externalAddresses && matchAddress(externalAddresses, span))) {
        const breadcrumb = token ? `2:${spanId}:${callId}:${token}${kind === CLIENT ? '' : ':m'}` : formatBreadcrumbWithoutHost(spanId, callId);
        const member = `${TRACE_STATE_KEY}=${breadcrumb}`;
        if (!header) header = member;
        else if (member.length + header.length < MAX_HEADER_LENGTH && header.split(',').length < MAX_MEMBER_COUNT) header = `${member},${header}`;
      }
    }
    if (header) setter.set(carrier, 'tracestate', header);
    else if (previousState && VALUE_PATTERN.test(previousState)) replaceTraceState(carrier, removeMember(previousState));
  }

  /**
   * @param {Context} parentContext
   * @param {Record<string, unknown> | undefined} carrier
   * @param {TextMapGetter} getter
   */
  extract(parentContext, carrier, getter) {
    const context = this.#delegate.extract(parentContext, carrier, getter);
    const readHeader = () => String(getter.get(carrier, 'tracestate') ?? '');
    const header = readHeader();
    const breadcrumb = VALUE_PATTERN.exec(header)?.[1];
    const parent = trace.getSpanContext(context);
    if (!breadcrumb || !parent?.isRemote) return context;
    replaceTraceState(carrier, removeMember(header));
    const traceState = parent.traceState?.unset(TRACE_STATE_KEY);
    /** @type {import('./visits').RemoteContext} */
    const remote = {
      ...parent,
      spanId: findRecordedParentID(parent, breadcrumb),
      traceFlags: breadcrumb.endsWith(UNSAMPLED_SUFFIX) ? parent.traceFlags & ~TraceFlags.SAMPLED : parent.traceFlags,
      traceState: traceState?.serialize() ? traceState : undefined,
      [BREADCRUMB]: VALUE_PATTERN.test(readHeader()) ? breadcrumb + KEPT_SUFFIX : breadcrumb,
    };
    return trace.setSpanContext(context, remote);
  }
}

exports.BreadcrumbPropagator = BreadcrumbPropagator;
