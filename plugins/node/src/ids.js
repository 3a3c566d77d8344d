'use strict';

const { randomBytes } = require('node:crypto');

const POOL_BYTES = 4096;
let pool = Buffer.alloc(0);
let offset = 0;

/** Returns 16 random hexadecimal digits. */
function generateId() {
  if (offset === pool.length) [pool, offset] = [randomBytes(POOL_BYTES), 0];
  return pool.toString('hex', offset, (offset += 8));
}

exports.generateId = generateId;
