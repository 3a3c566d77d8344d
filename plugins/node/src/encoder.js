// Encodes spans as OTLP. It gives the same messages as the SDK's serializer, in one pass instead of two.
// Field numbers are those of opentelemetry/proto/trace/v1/trace.proto.
'use strict';

/** @import { Attributes, SpanContext } from '@opentelemetry/api' */
/** @typedef {import('@opentelemetry/sdk-node').tracing.ReadableSpan} ReadableSpan */
/** @typedef {import('./protobuf').ProtobufWriter} Writer */

const { CachedField, ProtobufWriter } = require('./protobuf');

const { hasOwnProperty } = Object.prototype; // In a for-in loop it is faster than Object.keys or Object.hasOwn.
const MAX_SPAN_BYTES = 4_000_000;
const MAX_CACHE_SIZE = 1024;
const MAX_CACHED_KEY_LENGTH = 128;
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

/** @type {(writer: Writer, field: number, key: string, value: unknown) => void} */
function writeAttribute(writer, field, key, value) {
  const start = writer.startMessage(field);
  writer.writeString(1, key);
  writeValue(writer, 2, value);
  writer.endMessage(start);
}

/** @type {(writer: Writer, field: number, attributes?: Attributes, droppedCount?: number) => void} */
function writeAttributes(writer, field, attributes = {}, droppedCount = 0) {
  for (const key in attributes) {
    if (hasOwnProperty.call(attributes, key)) writeAttribute(writer, field, key, attributes[key]);
  }
  if (droppedCount) writer.writeInteger(field + 1, droppedCount);
}

/** @type {Map<string, {key: CachedField, attribute: CachedField}>} By the key of a span's attribute. */
const latestAttributes = new Map();
const [latestTraceId, latestParentId, latestName] = [new CachedField(), new CachedField(), new CachedField()];

/** @type {(writer: Writer, cache: CachedField, field: number, text: string) => void} */
function writeCachedString(writer, cache, field, text) {
  if (writer.writeCached(cache, text)) return;
  const offset = writer.size;
  writer.writeString(field, text);
  writer.saveCached(cache, text, offset);
}

/** @type {(writer: Writer, cache: CachedField, field: number, digits: string) => void} */
function writeCachedHex(writer, cache, field, digits) {
  if (writer.writeCached(cache, digits)) return;
  const offset = writer.size;
  writer.writeHex(field, digits);
  writer.saveCached(cache, digits, offset);
}

/**
 * Is writeAttributes, but copies what it has encoded before.
 * @type {(writer: Writer, attributes: Attributes) => void}
 */
function writeSpanAttributes(writer, attributes) {
  for (const key in attributes) {
    if (!hasOwnProperty.call(attributes, key)) continue;
    const value = attributes[key];
    const latest = latestAttributes.get(key) ?? addKey(key);
    if (!latest) {
      writeAttribute(writer, 9, key, value);
    } else if (!writer.writeCached(latest.attribute, value)) {
      const offset = writer.size;
      const start = writer.startMessage(9);
      writeCachedString(writer, latest.key, 1, key);
      writeValue(writer, 2, value);
      writer.endMessage(start);
      writer.saveCached(latest.attribute, value, offset);
    }
  }
}

/**
 * Returns undefined once the cache is full. A service with unique keys would otherwise allocate an entry for each.
 * @param {string} key
 */
function addKey(key) {
  if (latestAttributes.size >= MAX_CACHE_SIZE || key.length > MAX_CACHED_KEY_LENGTH) return undefined;
  const latest = { key: new CachedField(), attribute: new CachedField() };
  latestAttributes.set(key, latest);
  return latest;
}

/** @type {(writer: Writer, context: SpanContext) => void} */
function writeContext(writer, context) {
  writeCachedHex(writer, latestTraceId, 1, context.traceId);
  writer.writeHex(2, context.spanId);
  // A link may have a breadcrumb.
  if (context.traceState) writer.writeString(3, (context.traceState.get('retrace') ? context.traceState.unset('retrace') : context.traceState).serialize());
}

/**
 * Writes the fields of a Span, with the trace ID first.
 * @type {(writer: Writer, span: ReadableSpan) => void}
 */
function writeSpan(writer, span) {
  writeContext(writer, span.spanContext());
  if (span.parentSpanContext) writeCachedHex(writer, latestParentId, 4, span.parentSpanContext.spanId);
  writeCachedString(writer, latestName, 5, span.name);
  writer.writeInteger(6, span.kind + 1);
  writer.writeTime(7, span.startTime);
  writer.writeTime(8, span.endTime);
  writeSpanAttributes(writer, span.attributes);
  if (span.droppedAttributesCount) writer.writeInteger(10, span.droppedAttributesCount);
  for (const event of span.events) {
    const start = writer.startMessage(11);
    writer.writeTime(1, event.time);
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
}

/** A resource and a scope, as the other fields of ResourceSpans and ScopeSpans. */
class Source {
  /** @type {object | undefined} The queue that tableOffset refers to. */
  tableFile;
  tableOffset = 0;
  /** @type {Buffer | undefined} */
  #resource;

  /**
   * @param {Pick<ReadableSpan['resource'], 'attributes' | 'schemaUrl'>} resource
   * @param {ReadableSpan['instrumentationScope']} scope
   */
  constructor(resource, scope) {
    this.origin = resource;
    const writer = new ProtobufWriter(MAX_SPAN_BYTES);
    const start = writer.startMessage(1);
    writer.writeString(1, scope.name);
    if (scope.version) writer.writeString(2, scope.version);
    writeAttributes(writer, 3, Reflect.get(scope, 'attributes'), Reflect.get(scope, 'droppedAttributesCount')); // Older SDKs have neither.
    writer.endMessage(start);
    if (scope.schemaUrl) writer.writeString(3, scope.schemaUrl);
    this.scope = writer.copyBytes();
  }

  /** The first call reads the attributes, which may have been pending at the end of the span. */
  getResource() {
    if (!this.#resource) {
      const writer = new ProtobufWriter();
      const start = writer.startMessage(1);
      writeAttributes(writer, 1, this.origin.attributes);
      writer.endMessage(start);
      if (this.origin.schemaUrl) writer.writeString(3, this.origin.schemaUrl);
      this.#resource = writer.copyBytes();
    }
    return this.#resource;
  }
}

const MARKER_SOURCE = new Source({ attributes: {} }, { name: 'retrace.visits' });

/**
 * Returns a counted request of docs/formats/counted-visits.md.
 * @param {{source: Source, bytes: Buffer}[]} spans
 * @param {string} records
 */
function encodeRequest(spans, records) {
  const writer = new ProtobufWriter();
  writeContext(writer, { traceId: '1'.padStart(32, '0'), spanId: '1'.padStart(16, '0'), traceFlags: 0 });
  writeAttributes(writer, 9, { 'retrace.records': records });
  /** @type {Map<Source, Buffer[]>} */
  const groups = new Map();
  for (const { source, bytes } of [...spans, { source: MARKER_SOURCE, bytes: writer.copyBytes() }]) {
    if (!groups.get(source)?.push(bytes)) groups.set(source, [bytes]);
  }
  writer.size = 0;
  /** @type {Buffer | undefined} */
  let resource;
  let resourceStart = 0;
  for (const [source, group] of groups) {
    if (!resource?.equals(source.getResource())) {
      if (resource) writer.endMessage(resourceStart);
      resourceStart = writer.startMessage(1);
      writer.writeRaw((resource = source.getResource()));
    }
    const scopeStart = writer.startMessage(2);
    writer.writeRaw(source.scope);
    for (const bytes of group) writer.writeBytes(2, bytes);
    writer.endMessage(scopeStart);
  }
  writer.endMessage(resourceStart);
  return writer.buffer.subarray(0, writer.size);
}

exports.MAX_SPAN_BYTES = MAX_SPAN_BYTES;
exports.Source = Source;
exports.encodeRequest = encodeRequest;
exports.writeSpan = writeSpan;
