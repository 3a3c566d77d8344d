// The records that wait in memory, in order: all of them on their way to OTLP, and otherwise those that found no space in the queue.
'use strict';

const { getHeapStatistics } = require('node:v8');

/**
 * A span, a line or a flush.
 * @typedef {object} Item
 * @property {number} byteCount
 * @property {{source: import('./encoder').Source, bytes: Buffer}} [span]
 * @property {string} [line]
 * @property {number} [startMs] The Unix time of a line that announces a visit.
 * @property {() => void} [flush] It is called after all earlier items.
 * @property {Item} [next]
 */

const DEFAULT_MAX_ITEM_COUNT = 262_144; // Small spans fill DEFAULT_MAX_BYTES too.
const DEFAULT_MAX_BYTES = 64 << 20;
const BYTES_PER_CONFIGURED_ITEM = 4096;
const MAX_HEAP_RATIO = 1 / 8;
const ITEM_OVERHEAD_BYTES = 160; // The objects that hold a record.
// Capacity beyond the limits that spans cannot use, so that the ends can count dropped spans.
const RESERVED_ITEM_COUNT = 65_536;
const RESERVED_BYTES = 320 * RESERVED_ITEM_COUNT;

class Backlog {
  /** @type {Item | undefined} */
  first;
  /** @type {Item | undefined} */
  #last;
  itemCount = 0;
  byteCount = 0; // Of the items, and of those that were removed but not released.

  /** @param {number} configuredSize RETRACE_MAX_QUEUE_SIZE, or zero. */
  constructor(configuredSize) {
    this.maxItemCount = configuredSize || DEFAULT_MAX_ITEM_COUNT;
    const maxHeapBytes = Math.floor(getHeapStatistics().heap_size_limit * MAX_HEAP_RATIO);
    this.maxBytes = Math.min(Math.max(DEFAULT_MAX_BYTES, configuredSize * BYTES_PER_CONFIGURED_ITEM), maxHeapBytes);
  }

  /** @param {number} byteCount */
  canAddSpan(byteCount) {
    return this.itemCount < this.maxItemCount && this.byteCount + byteCount <= this.maxBytes;
  }

  canAddLine() {
    return this.itemCount < this.maxItemCount + RESERVED_ITEM_COUNT && this.byteCount < this.maxBytes + RESERVED_BYTES;
  }

  /** @param {Item} item */
  addItem(item) {
    if (this.#last) this.#last.next = item;
    else this.first = item;
    this.#last = item;
    this.itemCount++;
    this.byteCount += ITEM_OVERHEAD_BYTES + item.byteCount;
  }

  /** @param {Item} item The first one. */
  removeItem(item) {
    this.first = item.next;
    item.next = undefined;
    if (!this.first) this.#last = undefined;
    this.itemCount--;
  }

  /** @param {Item} item One that was removed. */
  releaseItem(item) {
    this.byteCount -= ITEM_OVERHEAD_BYTES + item.byteCount;
  }

  /**
   * Removes items for an OTLP request: at least one, if `maxCount` is positive.
   * @param {number} maxCount
   * @param {number} maxBytes
   */
  takeItems(maxCount, maxBytes) {
    const items = [];
    for (let item, byteCount = 0; items.length < maxCount && (item = this.first); items.push(item)) {
      byteCount += item.byteCount;
      if (items.length > 0 && byteCount > maxBytes) break;
      this.removeItem(item);
    }
    return items;
  }
}

exports.Backlog = Backlog;
