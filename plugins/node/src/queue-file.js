// The client's end of a named queue of docs/formats/queue.md. Each frame is one call of mapping.c, or else one pwrite.
'use strict';

const { closeSync, fstatSync, openSync, readSync, writeSync } = require('node:fs');
const { computeCrc32 } = require('./crc32');
const { ProtobufWriter } = require('./protobuf');

/** @import { Source } from './encoder' */

const [SPAN, FIRST_FRAGMENT, MIDDLE_FRAGMENT, LAST_FRAGMENT, LINE, DROPPED] = [1, 3, 4, 5, 6, 9]; // Kinds of records.
const [MAGIC, VERSION] = ['RTRQ', 2];
const [BACKLOG_SINCE_OFFSET, LOSS_SINCE_OFFSET, LOSS_COUNT_OFFSET, REPORTED_LOSS_COUNT_OFFSET] = [88, 96, 104, 112];
const [SUBQUEUE_TAIL_OFFSET, LANE_TAIL_OFFSET] = [200, 4296];
const [SOURCE_TABLE_OFFSET, SOURCE_TABLE_BYTES] = [8192, 16_384];
const SUBQUEUE_OFFSET = SOURCE_TABLE_OFFSET + SOURCE_TABLE_BYTES;
const INLINE_SOURCE = 0xffff;
const MAX_INLINE_SOURCE_BYTES = 256 << 10;
const MAX_PAYLOAD_BYTES = 16 << 10;
const MAX_WAKEUP_BYTES = 1 << 20;
const CHECK_MULTIPLIER = 0x9e3779b1;
const FRAME_MAGIC = 0x07000008;

// Offsets in a frame with one record.
const RECORD_OFFSET = 12;
const PAYLOAD_OFFSET = RECORD_OFFSET + 4;
const SOURCE_OFFSET = PAYLOAD_OFFSET + 16;
const SPAN_OFFSET = SOURCE_OFFSET + 2;

const word = Buffer.alloc(8);
const scratch = new ProtobufWriter();

/**
 * Returns undefined while the agent is writing the word.
 * @param {number} descriptor
 * @param {number} offset
 */
function readWord(descriptor, offset) {
  readSync(descriptor, word, 0, word.length, offset);
  const value = word.readInt32LE(0);
  return Math.imul(value, CHECK_MULTIPLIER) === word.readInt32LE(4) ? value : undefined;
}

/** @typedef {(frame: Buffer, offset: number) => void} CopyFrame */

/**
 * Returns undefined if the package was built with no compiler, or for another platform.
 * @param {number} descriptor
 * @returns {CopyFrame | undefined}
 */
function mapFile(descriptor) {
  try {
    return require(`./mapping-${process.arch}.node`)(descriptor, fstatSync(descriptor).size);
  } catch {
    return undefined;
  }
}

/** A circular buffer of frames. */
class Ring {
  position = 0;
  #offset = 0;
  #freeBytes; // At most the actual number.

  /** @param {{descriptor: number, copyFrame?: CopyFrame, idBits: number, tailOffset: number, dataOffset: number, capacity: number}} layout */
  constructor(layout) {
    this.layout = layout;
    this.#freeBytes = layout.capacity;
  }

  /**
   * Publishes a record, and reports whether it fits.
   * @param {number} kind
   * @param {ProtobufWriter} frame It has the payload from PAYLOAD_OFFSET.
   */
  writeFrame(kind, { buffer, view, size }) {
    const { descriptor, copyFrame, idBits, tailOffset, dataOffset, capacity } = this.layout;
    if (size > this.#freeBytes) {
      const tail = readWord(descriptor, tailOffset);
      if (tail !== undefined) this.#freeBytes = capacity - ((this.position - tail) >>> 0);
      if (size > this.#freeBytes) return false;
    }
    view.setUint32(0, FRAME_MAGIC, true);
    view.setUint32(4, size - RECORD_OFFSET, true);
    view.setUint32(RECORD_OFFSET, (kind << 24) | (size - PAYLOAD_OFFSET), true);
    const firstSize = Math.min(size, capacity - this.#offset);
    if (copyFrame && firstSize === size) {
      view.setInt32(8, idBits ^ this.position, true);
      copyFrame(buffer, dataOffset + this.#offset);
    } else {
      view.setInt32(8, computeCrc32(view, RECORD_OFFSET, size) ^ idBits ^ this.position, true);
      let writtenBytes = writeSync(descriptor, buffer, 0, firstSize, dataOffset + this.#offset);
      if (firstSize < size) writtenBytes += writeSync(descriptor, buffer, firstSize, size - firstSize, dataOffset);
      if (writtenBytes < size) return false; // The agent waits at this frame, which the next one replaces.
    }
    this.#offset = firstSize < size ? size - firstSize : this.#offset + size;
    this.#freeBytes -= size;
    this.position += size;
    return true;
  }

  /** @param {string} line */
  writeLine(line) {
    scratch.size = PAYLOAD_OFFSET + scratch.buffer.write(line, PAYLOAD_OFFSET, MAX_PAYLOAD_BYTES, 'latin1');
    return this.writeFrame(LINE, scratch);
  }

  /**
   * @param {number} kind
   * @param {Uint8Array} payload
   */
  writeRecord(kind, payload) {
    scratch.size = PAYLOAD_OFFSET;
    scratch.writeRaw(payload);
    return this.writeFrame(kind, scratch);
  }
}

/** Its methods throw only if a system call fails. */
class QueueFile {
  #descriptors;
  /** @type {Buffer | undefined} */
  #tableResource;
  #tableBytes = 0;
  #lossCount = 0;
  #lossMs = 0;
  /** @type {Buffer | undefined} The payload of a span that is partly written. */
  #largePayload;
  #fragmentOffset = 0;

  /**
   * Opens an empty queue. An error may contain the secret `path`.
   * @param {bigint} id
   * @param {string} path
   */
  constructor(id, path) {
    this.id = id;
    this.#descriptors = [openSync(`${path}.alive`, 'r+')];
    const header = Buffer.alloc(20);
    try {
      this.descriptor = openSync(path, 'r+');
      this.#descriptors.push(this.descriptor);
      readSync(this.descriptor, header, 0, header.length, 0);
      const isKnown = header.toString('latin1', 0, 4) === MAGIC && header.readUInt32LE(4) === VERSION && header.readUInt32LE(8) === 1;
      if (!isKnown) throw new TypeError('the queue has an unknown format');
    } catch (error) {
      this.close();
      throw error;
    }
    const capacity = header.readUInt32LE(12);
    const file = { descriptor: this.descriptor, copyFrame: mapFile(this.descriptor), idBits: Number(BigInt.asIntN(32, id)) };
    this.subqueue = new Ring({ ...file, tailOffset: SUBQUEUE_TAIL_OFFSET, dataOffset: SUBQUEUE_OFFSET, capacity });
    this.lane = new Ring({ ...file, tailOffset: LANE_TAIL_OFFSET, dataOffset: SUBQUEUE_OFFSET + capacity, capacity: header.readUInt32LE(16) });
    this.wakeupBytes = Math.min(capacity >> 2, MAX_WAKEUP_BYTES); // What a client writes between two wake-ups.
  }

  /**
   * Publishes a span that fits in one record. Returns false for any other.
   * @param {Source} source
   * @param {ProtobufWriter} frame It has the span from SPAN_OFFSET.
   */
  writeSmallSpan(source, frame) {
    if (this.#findTableOffset(source) === INLINE_SOURCE || frame.size - PAYLOAD_OFFSET > MAX_PAYLOAD_BYTES) return false;
    const { view } = frame;
    for (let index = 0; index < 16; index += 4) view.setInt32(PAYLOAD_OFFSET + index, view.getInt32(SPAN_OFFSET + 2 + index)); // The trace ID.
    view.setUint16(SOURCE_OFFSET, source.tableOffset, true);
    return this.subqueue.writeFrame(SPAN, frame);
  }

  /**
   * Publishes as much of a span as fits, and reports whether that was the rest. If not, the same call is next.
   * @param {Source} source
   * @param {Buffer} span
   */
  writeSpan(source, span) {
    const payload = (this.#largePayload ??= this.#buildPayload(source, span));
    while (this.#fragmentOffset < payload.length) {
      const start = this.#fragmentOffset;
      const isLast = start + MAX_PAYLOAD_BYTES >= payload.length;
      const [firstKind, laterKind] = isLast ? [SPAN, LAST_FRAGMENT] : [FIRST_FRAGMENT, MIDDLE_FRAGMENT];
      if (!this.subqueue.writeRecord(start === 0 ? firstKind : laterKind, payload.subarray(start, start + MAX_PAYLOAD_BYTES))) return false;
      this.#fragmentOffset += MAX_PAYLOAD_BYTES;
    }
    this.#largePayload = undefined;
    this.#fragmentOffset = 0;
    return true;
  }

  /** @param {string} line A line that was dropped. The result says whether the lane had space to say so. */
  writeDropped(line) {
    const [kind, traceId, visitId] = line.split(' ', 3);
    return this.lane.writeRecord(DROPPED, Buffer.from(kind === 'E' ? traceId + visitId : traceId, 'hex'));
  }

  /** @param {number} unixMs The time of the oldest start in the backlog, or zero for none. */
  setBacklogSince(unixMs) {
    this.#writeWord(BACKLOG_SINCE_OFFSET, unixMs && (unixMs | 0 || 1));
  }

  /** @param {number} unixMs Records of unknown traces were lost since then. */
  reportLoss(unixMs) {
    const isEarlierReported = readWord(this.descriptor, REPORTED_LOSS_COUNT_OFFSET) === this.#lossCount;
    if (isEarlierReported || this.#lossMs === 0 || unixMs < this.#lossMs) {
      this.#lossMs = unixMs;
      this.#writeWord(LOSS_SINCE_OFFSET, unixMs | 0 || 1);
    }
    this.#lossCount = (this.#lossCount + 1) | 0;
    this.#writeWord(LOSS_COUNT_OFFSET, this.#lossCount);
  }

  close() {
    for (const descriptor of this.#descriptors.splice(0)) closeSync(descriptor);
  }

  /**
   * Returns no bytes for a span that is dropped, which the end of its visit shows.
   * @param {Source} source
   * @param {Buffer} span
   */
  #buildPayload(source, span) {
    scratch.size = 0;
    scratch.writeRaw(span.subarray(2, 20)); // The trace ID, and space for the offset.
    scratch.view.setUint16(16, this.#findTableOffset(source), true);
    if (source.tableOffset === INLINE_SOURCE) {
      if (source.getResource().length + source.scope.length > MAX_INLINE_SOURCE_BYTES) return Buffer.alloc(0);
      scratch.writeWithLength(source.getResource());
      scratch.writeWithLength(source.scope);
    }
    return Buffer.concat([scratch.buffer.subarray(0, scratch.size), span]);
  }

  /** @param {Source} source */
  #findTableOffset(source) {
    if (source.tableFile !== this) {
      const resource = source.getResource();
      if (!this.#tableResource && this.#appendEntry(resource) !== INLINE_SOURCE) this.#tableResource = resource;
      source.tableOffset = this.#tableResource?.equals(resource) ? this.#appendEntry(source.scope) : INLINE_SOURCE;
      source.tableFile = this;
    }
    return source.tableOffset;
  }

  /** @param {Buffer} fields */
  #appendEntry(fields) {
    const entry = new ProtobufWriter();
    entry.writeWithLength(fields);
    const offset = this.#tableBytes;
    if (offset + entry.size > SOURCE_TABLE_BYTES) return INLINE_SOURCE;
    // The second call takes the file's lock in the kernel, which orders the first before all later writes.
    for (let count = 0; count < 2; count++) writeSync(this.descriptor, entry.buffer, 0, entry.size, SOURCE_TABLE_OFFSET + offset);
    this.#tableBytes += entry.size;
    return offset;
  }

  /**
   * @param {number} offset
   * @param {number} value In the range of int32.
   */
  #writeWord(offset, value) {
    word.writeInt32LE(value, 0);
    word.writeInt32LE(Math.imul(value, CHECK_MULTIPLIER), 4);
    writeSync(this.descriptor, word, 0, word.length, offset);
  }
}

exports.QueueFile = QueueFile;
exports.SPAN_OFFSET = SPAN_OFFSET;
