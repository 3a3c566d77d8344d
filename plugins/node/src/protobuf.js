'use strict';

const [VARINT, FIXED64, LENGTH_DELIMITED, FIXED32] = [0, 1, 2, 5]; // Wire types.
const MAX_HEADER_BYTES = 16; // A tag and one number.
const MAX_SHORT_STRING_LENGTH = 48; // Up to this length, a loop is faster than a call to native code.
const INITIAL_BYTES = 32 << 10;
const MAX_CACHED_BYTES = 256;

class SizeError extends RangeError {}

/** The latest value of a field and its encoding. Many values are constants, and a copy costs less than reading a string. */
class CachedField {
  /** @type {unknown} */
  value = NaN; // It equals no value.
  byteCount = 0;
  words = new Int32Array(MAX_CACHED_BYTES / 4);
}

/** Writes protobuf fields in one pass, into a buffer that grows. A method throws SizeError instead of passing the limit. */
class ProtobufWriter {
  buffer = Buffer.allocUnsafeSlow(INITIAL_BYTES);
  view = new DataView(this.buffer.buffer);
  size = 0;

  constructor(maxBytes = Infinity) {
    this.maxBytes = maxBytes;
  }

  /** Reports whether a large message has replaced the first buffer. */
  hasGrown() {
    return this.buffer.length > INITIAL_BYTES;
  }

  copyBytes(start = 0) {
    return Buffer.from(this.buffer.subarray(start, this.size));
  }

  /**
   * Returns the argument for endMessage.
   * @param {number} field
   */
  startMessage(field) {
    this.#writeTag(field, LENGTH_DELIMITED, 0);
    return ++this.size;
  }

  /** @param {number} start The offset of the content, which follows one byte for its length. */
  endMessage(start) {
    const length = this.size - start;
    if (length < 0x80) {
      this.buffer[start - 1] = length;
      return;
    }
    const extraBytes = Math.floor((31 - Math.clz32(length)) / 7);
    this.#reserveBytes(extraBytes);
    this.buffer.copyWithin(start + extraBytes, start, this.size);
    this.size = start - 1;
    this.#writeVarint(length);
    this.size += length;
  }

  /**
   * @param {number} field
   * @param {string} value
   */
  writeString(field, value) {
    const text = typeof value === 'string' ? value : String(value);
    const { length } = text;
    const isShort = length <= MAX_SHORT_STRING_LENGTH;
    this.#writeTag(field, LENGTH_DELIMITED, isShort ? 3 * length : Buffer.byteLength(text));
    const { buffer } = this;
    const start = this.size + 1;
    let codeUnion = isShort ? 0 : 0x80;
    for (let index = 0; isShort && index < length; index++) codeUnion |= buffer[start + index] = text.charCodeAt(index);
    this.size = start + (codeUnion < 0x80 ? length : buffer.write(text, start));
    this.endMessage(start);
  }

  /**
   * @param {number} field
   * @param {Uint8Array} bytes
   */
  writeBytes(field, bytes) {
    this.#writeTag(field, LENGTH_DELIMITED, 0);
    this.writeWithLength(bytes);
  }

  /** @param {Uint8Array} bytes They follow a varint length, with no tag. */
  writeWithLength(bytes) {
    this.#reserveBytes(MAX_HEADER_BYTES);
    this.#writeVarint(bytes.length);
    this.writeRaw(bytes);
  }

  /** @param {Uint8Array} bytes They are already encoded. */
  writeRaw(bytes) {
    this.#reserveBytes(bytes.length);
    this.buffer.set(bytes, this.size);
    this.size += bytes.length;
  }

  /**
   * Writes the encoding in `cache` if it is that of `value`, and reports whether it was.
   * @param {CachedField} cache
   * @param {unknown} value
   */
  writeCached(cache, value) {
    if (cache.value !== value) return false;
    const { words, byteCount } = cache;
    this.#reserveBytes(byteCount + 4);
    const { view, size } = this;
    for (let offset = 0; offset < byteCount; offset += 4) view.setInt32(size + offset, words[offset >> 2], true);
    this.size = size + byteCount;
    return true;
  }

  /**
   * Stores the bytes from `start` in `cache` as the encoding of `value`, unless they are many or `value` can change.
   * @param {CachedField} cache
   * @param {unknown} value
   * @param {number} start
   */
  saveCached(cache, value, start) {
    const byteCount = this.size - start;
    if (byteCount > MAX_CACHED_BYTES || typeof value === 'object') return;
    this.#reserveBytes(4);
    const { view } = this;
    const { words } = cache;
    for (let offset = 0; offset < byteCount; offset += 4) words[offset >> 2] = view.getInt32(start + offset, true);
    cache.value = value;
    cache.byteCount = byteCount;
  }

  /**
   * @param {number} field
   * @param {string} digits
   */
  writeHex(field, digits) {
    const byteCount = digits.length >> 1;
    this.#writeTag(field, LENGTH_DELIMITED, byteCount);
    this.#writeVarint(byteCount);
    const { buffer, size } = this;
    for (let index = 0; index < byteCount; index++) {
      const high = digits.charCodeAt(2 * index);
      const low = digits.charCodeAt(2 * index + 1);
      // Only a letter has bit 6 set, and its low four bits are its value less 9.
      buffer[size + index] = ((high + 9 * (high >> 6)) << 4) | ((low + 9 * (low >> 6)) & 0xf);
    }
    this.size += byteCount;
  }

  /**
   * @param {number} field
   * @param {number} value In the range of int64.
   */
  writeInteger(field, value) {
    this.#writeTag(field, VARINT, 0);
    if (value >>> 0 === value) return this.#writeVarint(value);
    let rest = BigInt.asUintN(64, BigInt(value));
    for (; rest >= 0x80n; rest >>= 7n) this.buffer[this.size++] = Number(rest & 0x7fn) | 0x80;
    this.#writeVarint(Number(rest));
  }

  /**
   * @param {number} field
   * @param {number} value
   */
  writeDouble(field, value) {
    this.#writeTag(field, FIXED64, 0);
    this.view.setFloat64(this.size, value, true);
    this.size += 8;
  }

  /**
   * @param {number} field
   * @param {number} value
   */
  writeFixed32(field, value) {
    this.#writeTag(field, FIXED32, 0);
    this.view.setUint32(this.size, value, true);
    this.size += 4;
  }

  /**
   * Writes seconds * 1e9 + nanoseconds. Each partial product is exact in a double, so it needs no BigInt.
   * @param {number} field
   * @param {import('@opentelemetry/api').HrTime} time
   */
  writeTime(field, time) {
    this.#writeTag(field, FIXED64, 0);
    const upper = Math.floor(time[0] / 2 ** 16) * 1e9;
    const upperHigh = Math.floor(upper / 2 ** 16);
    const lower = (upper - upperHigh * 2 ** 16) * 2 ** 16 + (time[0] & 0xffff) * 1e9 + Math.trunc(time[1]);
    this.view.setUint32(this.size, lower, true);
    this.view.setUint32(this.size + 4, upperHigh + Math.floor(lower / 2 ** 32), true);
    this.size += 8;
  }

  /**
   * @param {number} field
   * @param {number} wireType
   * @param {number} contentBytes Space to reserve beyond MAX_HEADER_BYTES.
   */
  #writeTag(field, wireType, contentBytes) {
    this.#reserveBytes(MAX_HEADER_BYTES + contentBytes);
    this.#writeVarint((field << 3) | wireType);
  }

  /** @param {number} value In the range of uint32. */
  #writeVarint(value) {
    for (; value >= 0x80; value >>>= 7) this.buffer[this.size++] = value | 0x80;
    this.buffer[this.size++] = value;
  }

  /** @param {number} byteCount */
  #reserveBytes(byteCount) {
    if (this.size + byteCount > this.buffer.length) this.#growBuffer(this.size + byteCount);
  }

  /** @param {number} minBytes */
  #growBuffer(minBytes) {
    if (minBytes > this.maxBytes) throw new SizeError(`it has more than ${this.maxBytes} bytes`);
    const buffer = Buffer.allocUnsafeSlow(Math.min(2 * minBytes, this.maxBytes));
    this.buffer.copy(buffer, 0, 0, this.size);
    this.buffer = buffer;
    this.view = new DataView(buffer.buffer);
  }
}

exports.CachedField = CachedField;
exports.ProtobufWriter = ProtobufWriter;
