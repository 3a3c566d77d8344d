// Encodes spans as OTLP. It gives the same messages as the SDK's serializer, and its lower cost pays for the records:
// it makes one pass instead of two. Field numbers are those of opentelemetry/proto/trace/v1/trace.proto.
'use strict';

/** @import { Attributes, HrTime, SpanContext } from '@opentelemetry/api' */
/** @typedef {import('@opentelemetry/sdk-node').tracing.ReadableSpan} ReadableSpan */
/** @typedef {import('./protobuf').ProtobufWriter} Writer */

const { ProtobufWriter } = require('./protobuf');

const ESTIMATED_SPAN_BYTES = 1024;
const HAS_IS_REMOTE_FLAG = 0x100;
const IS_REMOTE_FLAG = 0x200;

/** @type {(context: SpanContext, isRemote?: boolean) => number} */
const getFlags = (context, isRemote) => (context.traceFlags & 0xff) | HAS_IS_REMOTE_FLAG | (isRemote ? IS_REMOTE_FLAG : 0);

/** @type {(writer: Writer, field: number, value: unknown) => void} */
function writeValue(writer, field, value) {
  const start = writer.startMessage(field);
  if (typeof value === 'string') {
    writer.writeString(1, value);
  } else if (typeof value === 'boolean') {
    writer.writeInteger(2, Number(value));
  } else if (typeof value === 'number') {
    if (Number.isInteger(value) && value >= -(2 ** 63) && value < 2 ** 63) writer.writeInteger(3, value);
    else writer.writeDouble(4, value);
  } else if (Array.isArray(value)) {
    const arrayStart = writer.startMessage(5);
    for (const element of value) writeValue(writer, 1, element);
    writer.endMessage(arrayStart);
  } else if (value instanceof Uint8Array) {
    writer.writeBytes(7, value);
  } else if (typeof value === 'object' && value !== null) {
    const listStart = writer.startMessage(6);
    writeAttributes(writer, 1, /** @type {Attributes} */ (value));
    writer.endMessage(listStart);
  }
  writer.endMessage(start);
}

/** @type {(writer: Writer, field: number, attributes?: Attributes, droppedCount?: number) => void} */
function writeAttributes(writer, field, attributes = {}, droppedCount = 0) {
  for (const key of Object.keys(attributes)) {
    const start = writer.startMessage(field);
    writer.writeString(1, key);
    writeValue(writer, 2, attributes[key]);
    writer.endMessage(start);
  }
  if (droppedCount) writer.writeInteger(field + 1, droppedCount);
}

/** @type {(writer: Writer, field: number, time: HrTime) => void} */
function writeTime(writer, field, [seconds, nanoseconds]) {
  writer.writeFixed64(field, BigInt(Math.trunc(seconds)) * 1_000_000_000n + BigInt(Math.trunc(nanoseconds)));
}

/** @type {(writer: Writer, context: SpanContext) => void} */
function writeContext(writer, context) {
  writer.writeHex(1, context.traceId);
  writer.writeHex(2, context.spanId);
  if (context.traceState) writer.writeString(3, context.traceState.serialize());
}

/** @type {(writer: Writer, span: ReadableSpan) => void} */
function writeSpan(writer, span) {
  const spanStart = writer.startMessage(2);
  writeContext(writer, span.spanContext());
  if (span.parentSpanContext) writer.writeHex(4, span.parentSpanContext.spanId);
  writer.writeString(5, span.name);
  writer.writeInteger(6, span.kind + 1);
  writeTime(writer, 7, span.startTime);
  writeTime(writer, 8, span.endTime);
  writeAttributes(writer, 9, span.attributes, span.droppedAttributesCount);
  for (const event of span.events) {
    const start = writer.startMessage(11);
    writeTime(writer, 1, event.time);
    writer.writeString(2, event.name);
    writeAttributes(writer, 3, event.attributes, event.droppedAttributesCount);
    writer.endMessage(start);
  }
  if (span.droppedEventsCount) writer.writeInteger(12, span.droppedEventsCount);
  for (const link of span.links) {
    if (!link.context) continue;
    const start = writer.startMessage(13);
    writeContext(writer, link.context);
    writeAttributes(writer, 4, link.attributes, link.droppedAttributesCount);
    writer.writeFixed32(6, getFlags(link.context, link.context.isRemote));
    writer.endMessage(start);
  }
  if (span.droppedLinksCount) writer.writeInteger(14, span.droppedLinksCount);
  const statusStart = writer.startMessage(15);
  if (span.status.message) writer.writeString(2, span.status.message);
  if (span.status.code) writer.writeInteger(3, span.status.code);
  writer.endMessage(statusStart);
  writer.writeFixed32(16, getFlags(span.spanContext(), span.parentSpanContext?.isRemote));
  writer.endMessage(spanStart);
}

/**
 * @template {'resource' | 'instrumentationScope'} Key
 * @param {ReadableSpan[]} spans
 * @param {Key} key
 */
function groupSpans(spans, key) {
  /** @type {Map<ReadableSpan[Key], ReadableSpan[]>} */
  const groups = new Map();
  for (const span of spans) {
    if (!groups.get(span[key])?.push(span)) groups.set(span[key], [span]);
  }
  return groups;
}

/** @param {ReadableSpan[]} spans */
function encodeRequest(spans) {
  const writer = new ProtobufWriter(spans.length * ESTIMATED_SPAN_BYTES);
  for (const [resource, resourceSpans] of groupSpans(spans, 'resource')) {
    const resourceSpansStart = writer.startMessage(1);
    const resourceStart = writer.startMessage(1);
    writeAttributes(writer, 1, resource.attributes);
    writer.endMessage(resourceStart);
    for (const [scope, scopeSpans] of groupSpans(resourceSpans, 'instrumentationScope')) {
      const scopeSpansStart = writer.startMessage(2);
      const scopeStart = writer.startMessage(1);
      writer.writeString(1, scope.name);
      if (scope.version) writer.writeString(2, scope.version);
      writeAttributes(writer, 3, Reflect.get(scope, 'attributes'), Reflect.get(scope, 'droppedAttributesCount')); // Older SDKs have neither.
      writer.endMessage(scopeStart);
      for (const span of scopeSpans) writeSpan(writer, span);
      if (scope.schemaUrl) writer.writeString(3, scope.schemaUrl);
      writer.endMessage(scopeSpansStart);
    }
    if (resource.schemaUrl) writer.writeString(3, resource.schemaUrl);
    writer.endMessage(resourceSpansStart);
  }
  return writer.getBytes();
}

exports.encodeRequest = encodeRequest;
