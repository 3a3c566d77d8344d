'use strict';

const [VARINT, FIXED64, LENGTH_DELIMITED, FIXED32] = [0, 1, 2, 5]; // Wire types.
const MAX_HEADER_BYTES = 16; // A tag and one number.
const MAX_SHORT_STRING_LENGTH = 48; // Up to this length, a loop is faster than a call to native code.

/** Writes protobuf fields in one pass, into a buffer that grows. */
class ProtobufWriter {
  #buffer;
  #offset = 0;

  /** @param {number} capacity */
  constructor(capacity) {
    this.#buffer = Buffer.allocUnsafe(capacity);
  }

  getBytes() {
    return this.#buffer.subarray(0, this.#offset);
  }

  /**
   * Returns the argument for endMessage.
   * @param {number} field
   */
  startMessage(field) {
    this.#writeTag(field, LENGTH_DELIMITED, 0);
    return ++this.#offset;
  }

  /** @param {number} start The offset of the content, which follows one byte for its length. */
  endMessage(start) {
    const length = this.#offset - start;
    if (length >= 0x80) {
      const extraBytes = Math.floor((31 - Math.clz32(length)) / 7);
      this.#reserveBytes(extraBytes);
      this.#buffer.copyWithin(start + extraBytes, start, this.#offset);
    }
    this.#offset = start - 1;
    this.#writeVarint(length);
    this.#offset += length;
  }

  /**
   * @param {number} field
   * @param {string} value
   */
  writeString(field, value) {
    const text = String(value);
    this.#writeTag(field, LENGTH_DELIMITED, 3 * text.length);
    const buffer = this.#buffer;
    const start = this.#offset + 1;
    let asciiCount = 0;
    if (text.length <= MAX_SHORT_STRING_LENGTH) {
      for (let code; asciiCount < text.length && (code = text.charCodeAt(asciiCount)) < 0x80; asciiCount++) {
        buffer[start + asciiCount] = code;
      }
    }
    this.#offset = start + (asciiCount === text.length ? asciiCount : buffer.write(text, start));
    this.endMessage(start);
  }

  /**
   * @param {number} field
   * @param {Uint8Array} bytes
   */
  writeBytes(field, bytes) {
    this.#writeTag(field, LENGTH_DELIMITED, bytes.length);
    this.#writeVarint(bytes.length);
    this.#buffer.set(bytes, this.#offset);
    this.#offset += bytes.length;
  }

  /**
   * @param {number} field
   * @param {string} digits
   */
  writeHex(field, digits) {
    this.#writeTag(field, LENGTH_DELIMITED, digits.length);
    const start = ++this.#offset;
    this.#offset += this.#buffer.write(digits, start, 'hex');
    this.endMessage(start);
  }

  /**
   * @param {number} field
   * @param {number} value In the range of int64.
   */
  writeInteger(field, value) {
    this.#writeTag(field, VARINT, 0);
    if (value >>> 0 === value) return this.#writeVarint(value);
    let rest = BigInt.asUintN(64, BigInt(value));
    for (; rest >= 0x80n; rest >>= 7n) this.#buffer[this.#offset++] = Number(rest & 0x7fn) | 0x80;
    this.#writeVarint(Number(rest));
  }

  /**
   * @param {number} field
   * @param {number} value
   */
  writeDouble(field, value) {
    this.#writeTag(field, FIXED64, 0);
    this.#offset = this.#buffer.writeDoubleLE(value, this.#offset);
  }

  /**
   * @param {number} field
   * @param {number} value
   */
  writeFixed32(field, value) {
    this.#writeTag(field, FIXED32, 0);
    this.#offset = this.#buffer.writeUInt32LE(value, this.#offset);
  }

  /**
   * @param {number} field
   * @param {bigint} value
   */
  writeFixed64(field, value) {
    this.#writeTag(field, FIXED64, 0);
    this.#offset = this.#buffer.writeBigUInt64LE(BigInt.asUintN(64, value), this.#offset);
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
    for (; value >= 0x80; value >>>= 7) this.#buffer[this.#offset++] = value | 0x80;
    this.#buffer[this.#offset++] = value;
  }

  /** @param {number} byteCount */
  #reserveBytes(byteCount) {
    const size = this.#offset + byteCount;
    if (size > this.#buffer.length) this.#buffer = Buffer.concat([this.getBytes()], 2 * size);
  }
}

exports.ProtobufWriter = ProtobufWriter;
