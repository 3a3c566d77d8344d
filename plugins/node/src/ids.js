'use strict';

const { randomBytes } = require('node:crypto');

const POOL_BYTES = 4096; // An ID keeps its pool alive.
let pool = '';
let offset = 0;

/** Returns random hexadecimal digits. */
function generateId(digitCount = 16) {
  if (offset + digitCount > pool.length) [pool, offset] = [randomBytes(POOL_BYTES).toString('hex'), 0];
  return pool.slice(offset, (offset += digitCount));
}

exports.generateId = generateId;
