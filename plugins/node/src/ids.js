'use strict';

const { randomFillSync } = require('node:crypto');

const RANDOM_BYTES = 32 << 10; // A call of the generator costs as much as 4 KiB of its output.
const POOL_BYTES = 1024; // An ID keeps its pool alive.
const randomBytes = Buffer.allocUnsafeSlow(RANDOM_BYTES);
let randomOffset = RANDOM_BYTES;
let pool = '';
let offset = 0;

function refillPool() {
  if (randomOffset === RANDOM_BYTES) {
    randomFillSync(randomBytes);
    randomOffset = 0;
  }
  pool = randomBytes.toString('hex', randomOffset, (randomOffset += POOL_BYTES));
  offset = 0;
}

/** Returns random hexadecimal digits. */
function generateId(digitCount = 16) {
  if (offset + digitCount > pool.length) refillPool();
  return pool.slice(offset, (offset += digitCount));
}

exports.generateId = generateId;
