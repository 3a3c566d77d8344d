// Sends the breadcrumb in W3C Trace Context headers, beside the headers of the service's own propagators.
'use strict';

const { TraceFlags, isSpanContextValid, trace } = require('@opentelemetry/api');
const { core } = require('@opentelemetry/sdk-node');
const { BREADCRUMB, CLIENT, TRACE_STATE_KEY } = require('./visits');

/** @import { Attributes, Context, Span, TextMapGetter, TextMapPropagator, TextMapSetter } from '@opentelemetry/api' */

const MAX_MEMBER_COUNT = 32;
const UNSAMPLED_SUFFIX = ':u';
const MEMBER_PATTERN = new RegExp(`(?:^|,)\\s*${TRACE_STATE_KEY}=[^,]*`, 'g');
const VALUE_PATTERN = new RegExp(`(?:^|,)\\s*${TRACE_STATE_KEY}=([!-+\\--~]{1,256})`);
const TRACE_CONTEXT = new core.W3CTraceContextPropagator();

/** @param {string} header */
function removeMember(header) {
  return header && header.replace(MEMBER_PATTERN, '').replace(/^,/, '');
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
  #settings;

  /**
   * @param {TextMapPropagator} delegate
   * @param {import('./visits').VisitProcessor} processor
   * @param {import('./exporter').PropagationSettings} settings
   */
  constructor(delegate, processor, settings) {
    this.#delegate = delegate;
    this.#processor = processor;
    this.#settings = settings;
  }

  fields() {
    return [...new Set([...this.#delegate.fields(), ...TRACE_CONTEXT.fields()])];
  }

  /**
   * @param {Context} context
   * @param {Record<string, unknown> | undefined} carrier
   * @param {TextMapSetter} setter
   */
  inject(context, carrier, setter) {
    // Some setters append, so each header is set only once.
    this.#delegate.inject(context, carrier, {
      set(_, key, value) {
        if (key !== 'traceparent' && key !== 'tracestate') setter.set(carrier, key, value);
      },
    });
    const span = trace.getSpan(context);
    if (!span || core.isTracingSuppressed(context) || !isSpanContextValid(span.spanContext())) return;
    const { traceId, spanId, traceFlags, traceState } = span.spanContext();
    const { callId, kind } = this.#processor.recordCall(span, String(carrier?.traceparent).includes(spanId));
    const { token, externalAddresses } = this.#settings;
    const isExternal = externalAddresses && matchAddress(externalAddresses, span);
    let header = removeMember(traceState?.serialize() ?? '');
    if (token && !isExternal) {
      const suffix = (kind === CLIENT ? '' : ':m') + (traceFlags & TraceFlags.SAMPLED ? '' : UNSAMPLED_SUFFIX);
      const member = `${TRACE_STATE_KEY}=2:${spanId}:${callId}:${token}${suffix}`;
      header = header ? [member, ...header.split(',', MAX_MEMBER_COUNT - 1)].join(',') : member;
    }
    const flags = isExternal ? traceFlags : traceFlags | TraceFlags.SAMPLED;
    setter.set(carrier, 'traceparent', `00-${traceId}-${spanId}-${flags.toString(16).padStart(2, '0')}`);
    if (header) setter.set(carrier, 'tracestate', header);
  }

  /**
   * @param {Context} parentContext
   * @param {Record<string, unknown> | undefined} carrier
   * @param {TextMapGetter} getter
   */
  extract(parentContext, carrier, getter) {
    let context = this.#delegate.extract(parentContext, carrier, getter);
    const header = String(getter.get(carrier, 'tracestate') ?? '');
    const breadcrumb = VALUE_PATTERN.exec(header)?.[1];
    if (!breadcrumb) return context;
    // Another propagator, such as B3, may have replaced the parent with one that has no trace state.
    if (!trace.getSpanContext(context)?.traceState) context = TRACE_CONTEXT.extract(context, carrier, getter);
    const parent = trace.getSpanContext(context);
    if (!parent?.isRemote) return context;
    const otherMembers = removeMember(header);
    // A service that forwards its inbound headers must send no breadcrumb. Reflect.set tolerates a frozen carrier.
    if (carrier?.tracestate === header) Reflect.set(carrier, 'tracestate', otherMembers);
    /** @type {import('./visits').RemoteContext} */
    const remote = {
      traceId: parent.traceId,
      spanId: parent.spanId,
      isRemote: true,
      traceFlags: breadcrumb.endsWith(UNSAMPLED_SUFFIX) ? parent.traceFlags & ~TraceFlags.SAMPLED : parent.traceFlags,
      traceState: otherMembers ? new core.TraceState(otherMembers) : undefined,
      [BREADCRUMB]: breadcrumb,
    };
    return trace.setSpanContext(context, remote);
  }
}

exports.BreadcrumbPropagator = BreadcrumbPropagator;
