// The CRC-32 of zlib, which node:zlib exports only from Node.js 20.15. It takes four bytes in a step.
'use strict';

const POLYNOMIAL = 0xedb88320;
/** Entry 256 n + b is the remainder of the byte b and n zero bytes. */
const TABLE = new Int32Array(1024);
for (let index = 0; index < TABLE.length; index++) {
  let remainder = index & 0xff;
  for (let bit = 0; bit < 8 + 8 * (index >> 8); bit++) remainder = (remainder >>> 1) ^ (remainder & 1 ? POLYNOMIAL : 0);
  TABLE[index] = remainder;
}

/** @type {(view: DataView, start: number, end: number) => number} */
function computeCrc32(view, start, end) {
  let crc = -1;
  let offset = start;
  for (; offset + 4 <= end; offset += 4) {
    crc ^= view.getInt32(offset, true);
    crc = TABLE[768 + (crc & 0xff)] ^ TABLE[512 + ((crc >>> 8) & 0xff)] ^ TABLE[256 + ((crc >>> 16) & 0xff)] ^ TABLE[crc >>> 24];
  }
  for (; offset < end; offset++) crc = TABLE[(crc ^ view.getUint8(offset)) & 0xff] ^ (crc >>> 8);
  return ~crc;
}

exports.computeCrc32 = computeCrc32;
