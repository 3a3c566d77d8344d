// Estimates the memory of a span, which bounds the export queue and each request.
'use strict';

const ENTRY_BYTES = 32; // Of a value, event or link, without its text.
const MAX_DEPTH = 256;

/** @type {(value: unknown, depth?: number) => number} */
function estimateBytes(value, depth = 0) {
  if (typeof value === 'string' || value instanceof Uint8Array) return ENTRY_BYTES + value.length;
  if (typeof value !== 'object' || value === null) return ENTRY_BYTES;
  if (depth > MAX_DEPTH) return Infinity; // It may refer to itself.
  let byteCount = ENTRY_BYTES;
  for (const key of Object.keys(value)) {
    byteCount += key.length + estimateBytes(Reflect.get(value, key), depth + 1);
    if (byteCount === Infinity) break;
  }
  return byteCount;
}

/** @param {import('@opentelemetry/sdk-node').tracing.ReadableSpan} span */
function estimateSpanBytes(span) {
  let byteCount = estimateBytes(span.name) + estimateBytes(span.status.message) + estimateBytes(span.attributes);
  for (const event of span.events) byteCount += estimateBytes(event.name) + estimateBytes(event.attributes);
  for (const link of span.links) byteCount += estimateBytes(link.attributes);
  return byteCount;
}

exports.estimateSpanBytes = estimateSpanBytes;
